"""Turns `abreast describe`, on standard input, into a man page and three shells' completions."""

import json
import sys
import time
from pathlib import Path


def roff(text):
    return text.replace("\\", r"\e").replace("-", r"\-").replace("`", "")


def manual_of(command):
    lines = [f".SS abreast {roff(command['name'])}", roff(command["help"]) + "."]
    for option in command["options"]:
        if "--help" in option["flags"]:
            continue
        flags = ", ".join(rf"\fB{roff(flag)}\fR" for flag in option["flags"])
        value = rf"\fI{roff(option['value'])}\fR" if option["value"] else ""
        words = option["help"] + "." + (" Required." if option["required"] else "")
        words += f" Default: {option['default']}" if option["default"] and value else ""
        lines += [".TP", f"{flags} {value}".strip(), roff(words)]
    for line in command["footer"].splitlines():
        lines += [".nf", roff(line), ".fi"] if line.startswith(" ") else [".PP", roff(line)]
    return "\n".join(lines)


def manual(program):
    template = Path(__file__).with_name("abreast.8.in").read_text()
    for name, text in {
        "DATE": time.strftime("%Y-%m-%d"),
        "VERSION": program["version"],
        "COMMANDS": "\n".join(map(manual_of, program["commands"])),
    }.items():
        template = template.replace(f"@{name}@", text)
    return template


def flags_of(command):
    return [(flag, option) for option in command["options"] for flag in option["flags"]]


def quoted(text):
    return "'" + text.replace("'", "'\\''") + "'"


def bash(commands):
    cases = "".join(
        f"    {command['name']}) words='{' '.join(flag for flag, _ in flags_of(command))}' ;;\n"
        for command in commands
    )
    return f"""_abreast() {{
  local words= current=${{COMP_WORDS[COMP_CWORD]}}
  if ((COMP_CWORD == 1)); then
    words='{' '.join(command['name'] for command in commands)} --help --version'
  elif [[ $current == -* ]]; then case ${{COMP_WORDS[1]}} in
{cases}  esac; fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$current")
}}
complete -o default -F _abreast abreast
"""


def zsh(commands):
    def specification(flag, option):
        return quoted(f"*{flag}[{option['help']}]" + (":value:_files" if option["value"] else ""))

    names = " ".join(quoted(f"{command['name']}:{command['help']}") for command in commands)
    cases = "".join(
        f"  {command['name']}) _arguments "
        f"{' '.join(specification(*each) for each in flags_of(command))} '*:file:_files' ;;\n"
        for command in commands
    )
    return f"""#compdef abreast
local -a names=({names})
if ((CURRENT == 2)); then _describe command names; return; fi
shift words; ((CURRENT--))
case $words[1] in
{cases}esac
"""


def fish(commands):
    lines = []
    for command in commands:
        name = command["name"]
        lines.append(f"-f -n __fish_use_subcommand -a {name} -d {quoted(command['help'])}")
        for flag, option in flags_of(command):
            form = f"-l {flag[2:]}" if flag.startswith("--") else f"-s {flag[1:]}"
            form += " -r" if option["value"] else ""
            lines.append(f"-n '__fish_seen_subcommand_from {name}' {form} -d {quoted(option['help'])}")
    return "".join(f"complete -c abreast {line}\n" for line in lines)


def main():
    program = json.load(sys.stdin)
    Path("abreast.8").write_text(manual(program))
    Path("completions").mkdir()
    for name, write in {"abreast": bash, "_abreast": zsh, "abreast.fish": fish}.items():
        Path("completions", name).write_text(write(program["commands"]))


main()
