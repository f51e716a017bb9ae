"""Latency over time as an SVG, with the faults and checkpoints marked."""

import csv
import math
from html import escape

WIDTH, HEIGHT = 960, 460
LEFT, RIGHT, TOP, BOTTOM = 70, 930, 60, 340
STRIP_TOP, STRIP_BOTTOM = 360, 415
LOWEST_DECADE, HIGHEST_DECADE = -2, 4
SERIES = {"max_ms": "#b8b8b8", "p99_ms": "#d95f02", "p50_ms": "#1b6ca8"}


def _text(x, y, words, anchor="start", colour="#333"):
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def _line(x1, y1, x2, y2, colour, width=1):
    ends = f'x1="{x1:.1f}" y1="{y1:.1f}" x2="{x2:.1f}" y2="{y2:.1f}"'
    return f'<line {ends} stroke="{colour}" stroke-width="{width}"/>'


def _y(latency_ms):
    decade = min(math.log10(max(latency_ms, 10**LOWEST_DECADE)), HIGHEST_DECADE)
    return BOTTOM - (decade - LOWEST_DECADE) / (HIGHEST_DECADE - LOWEST_DECADE) * (BOTTOM - TOP)


def _axes(seconds):
    for decade in range(LOWEST_DECADE, HIGHEST_DECADE + 1):
        y = _y(10**decade)
        yield _line(LEFT, y, RIGHT, y, "#e8e8e8")
        yield _text(LEFT - 6, y + 4, f"{10**decade:g} ms", "end")
    for second in range(0, int(seconds) + 1, 5 * math.ceil(seconds / 60) if seconds > 10 else 1):
        yield _text(LEFT + second / seconds * (RIGHT - LEFT), HEIGHT - 25, f"{second} s", "middle")


def _latencies(rows, x):
    for index, (column, colour) in enumerate(SERIES.items()):
        points = (f"{x(float(row['unix_ms'])):.1f},{_y(float(row[column])):.1f}" for row in rows)
        yield f'<polyline fill="none" stroke="{colour}" points="{" ".join(points)}"/>'
        yield _text(RIGHT - 45 * index, 24, column.removesuffix("_ms"), "end", colour)


def _checkpoints(increases, x):
    rates = [
        (unix_ms, count * 1000 / (unix_ms - earlier_ms))
        for (earlier_ms, _), (unix_ms, count) in zip(increases, increases[1:])
        if count and x(unix_ms) <= RIGHT
    ]
    most = max((rate for _, rate in rates), default=0)
    yield _text(LEFT, STRIP_TOP - 3, f"checkpoints (the tallest bar is {most:.0f} a second)")
    for unix_ms, rate in rates:
        top = STRIP_BOTTOM - rate / most * (STRIP_BOTTOM - STRIP_TOP)
        yield _line(x(unix_ms), STRIP_BOTTOM, x(unix_ms), top, "#1b9e77", 2)


def _faults(faults, x):
    for index, (unix_ms, words) in enumerate(faults):
        yield _line(x(unix_ms), TOP - 20, x(unix_ms), STRIP_BOTTOM, "#c00")
        yield _text(x(unix_ms) + 4, TOP - 14 + 12 * (index % 2), escape(words), colour="#c00")


def write_plot(path, title, timeline_path, faults, checkpoint_increases):
    """Draws abreast-load's timeline. The marks are lists of (Unix time in ms, what)."""
    with open(timeline_path) as file:
        rows = [row for row in csv.DictReader(file) if int(row["count"])]
    start_ms = float(rows[0]["unix_ms"]) if rows else 0
    span_ms = max(float(rows[-1]["unix_ms"]) - start_ms if rows else 0, 1000)

    def x(unix_ms):
        return LEFT + (unix_ms - start_ms) / span_ms * (RIGHT - LEFT)

    shapes = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" '
        'font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        _text(LEFT, 24, escape(title)),
        *_axes(span_ms / 1000),
        *_latencies(rows, x),
        *_checkpoints(checkpoint_increases, x),
        *_faults(faults, x),
        "</svg>\n",
    ]
    with open(path, "w") as file:
        file.write("\n".join(shapes))
