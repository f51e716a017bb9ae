// Asks for page.json twice a second, and shows it. Behind a proxy that follows the primary, another
// machine may answer next, so what earlier ones said is kept.
import { bytes, clock, count, drawCharts, element, milliseconds } from "./charts.js";

const ASK_EVERY_MS = 500;
const PATIENCE_MS = 1500;
const KEPT_MS = 300_000;

let points = [];
const takeovers = new Map();  // by the event's time
let machine = null;
let answeredAt = null;

const byId = (id) => document.getElementById(id);
const sentence = (words) => `${words[0]?.toUpperCase() ?? ""}${words.slice(1)}.`;
const isTakeover = ({ kind }) => kind === "failover" || kind === "switchover";

// Both leave alone what has not changed, so that text can be selected.
function write(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}
function fill(id, children) {
  if (byId(id).innerHTML !== children.map((child) => child.outerHTML).join("")) byId(id).replaceChildren(...children);
}

function showFigures(id, figures) {
  fill(id, Object.entries(figures).map(([name, value]) =>
    element("div", {}, element("dt", {}, name), element("dd", {}, value))));
}

function showVerdict([tone, headline, explanation], note = "") {
  byId("verdict").dataset.tone = tone;
  write("headline", headline);
  write("explanation", explanation);
  write("note", note);
  document.title = `${headline} · Abreast`;
}

function verdictOn({ role, serving, protected: safe, record_lost, obstacle, congested, not_accepting, primary, spare }) {
  if (not_accepting) return ["bad", "The server accepts nobody", "New clients get no answer. See the server's log."];
  if (record_lost) return ["bad", "No failover is possible", "etcd has lost this pair's record."];
  if (obstacle) return ["warn", "In step, but unprotected", "The loss of one machine could stop the service."];
  if (safe && congested) return ["warn", "Protected, but congested", "Clients are waiting for a network that is full. Nothing is being lost."];
  if (safe) {
    const where = role === "backup" ? ` This is the backup: the charts are measured on ${primary}.` : "";
    const next = spare ? ` A spare is ${spare}.` : "";
    return ["good", "Protected", `Either machine can fail now, and no connection will be lost.${next}${where}`];
  }
  if (serving) return ["warn", congested ? "Congested, and unprotected" : "Serving, unprotected", "If this machine fails before it has a backup, the service's state is lost."];
  if (role === "primary") return ["bad", "Not serving", `${machine} is the primary, but is not answering clients.`];
  if (role === "backup") return ["warn", "Not protected", `${machine} is the backup, and doubts its primary.`];
  if (role === "joining") return ["warn", "Joining", `${machine} is resyncing, and cannot take over yet.`];
  if (role === "spare" && spare) return ["none", "Spare", `${machine} keeps a copy of the image, and is ${spare}.`];
  return [role === "spare" ? "none" : "warn", role === "spare" ? "Spare" : "Waiting", `${machine} has no part in a pair now.`];
}

function showPair(status) {
  const resyncing = status.resync_total_bytes > 0 && !status.backup && status.role !== "spare";
  write("primary", status.primary ?? "none");
  write("backup", status.backup ?? (status.role === "joining" ? machine : resyncing ? "joining" : "none"));
  write("link-words", status.protected ? "in step" : resyncing ? "copying" : "");
  byId("primary-box").dataset.tone = status.serving || status.protected ? "good" : "none";
  byId("backup-box").dataset.tone = byId("link").dataset.tone = status.protected ? "good" : resyncing ? "planned" : "none";
  byId("resync").hidden = !resyncing;
  if (resyncing) {
    Object.assign(byId("resync-bar"), { max: status.resync_total_bytes, value: status.resync_done_bytes });
    write("resync-words", `Resyncing the backup: ${bytes(status.resync_done_bytes)} of ${bytes(status.resync_total_bytes)}`);
  }
  const ofPrimary = (value) => (status.role === "primary" ? count(value) : "–");
  showFigures("pair-figures", {
    connections: ofPrimary(status.connections_tracked),
    miscompares: ofPrimary(status.miscompares_total),
    checkpoints: ofPrimary(status.checkpoints_total),
    epoch: count(status.epoch),
  });
}

function showClients(event) {
  const takeover = takeovers.get(event?.unix_ms);
  byId("noticed").dataset.tone = !takeover ? "none" : takeover.resets ? "warn" : "good";
  if (!event) {
    write("noticed", "There has been no failover.");
    write("noticed-when", "After one, this shows how many connections were carried through it.");
  } else {
    const resets = takeover?.resets ? `Resets sent: ${count(takeover.resets)}.` : "None\u00a0was\u00a0reset.";
    write("noticed", takeover
      ? `${count(takeover.connections)} connections carried through the ${event.kind}. ${resets}`
      : `This machine did not measure the last ${event.kind}.`);
    write("noticed-when", `Machine ${event.primary} took over at ${clock(event.unix_ms)}, because ${event.reason}.`);
  }
  showFigures("takeover-figures", !takeover ? {} : {
    "carried over": count(takeover.connections),
    "have sent more since": count(takeover.connections_heard),
    "resets sent": count(takeover.resets),
    "without a primary": milliseconds(takeover.gap_ms),
  });
}

function showEvents(events, nowMs) {
  fill("events", events.map(({ kind, unix_ms, epoch, primary, reason }) => {
    const [tone, title] = {
      started: ["none", `Started on ${primary}`],
      protected: ["good", "Protected"],
      alone: ["warn", "Backup dropped"],
      revived: ["warn", `Revived on ${primary}`],
      failover: ["warn", `Failover to ${primary}`],
      switchover: ["planned", `Switchover to ${primary}`],
    }[kind] ?? ["none", kind];
    const takeover = isTakeover({ kind }) && takeovers.get(unix_ms);
    const day = new Date(unix_ms).toDateString();
    const when = day === new Date(nowMs).toDateString() ? clock(unix_ms) : `${day.slice(4, 10)} ${clock(unix_ms)}`;
    const item = element("li", {}, element("time", {}, when), element("b", {}, title),
      element("p", {}, sentence(`epoch ${epoch}: ${reason}`)),
      element("p", {}, takeover ? `${count(takeover.connections)} connections carried, ${count(takeover.resets)} reset.` : ""));
    item.dataset.tone = tone;
    return item;
  }).reverse());
}

function show({ status, events, trend, unix_ms }) {
  machine = status.machine;
  const last = points.at(-1)?.unix_ms ?? 0;
  points = [...points, ...trend.filter((point) => point.unix_ms > last)].filter((point) => point.unix_ms > unix_ms - KEPT_MS);
  for (const event of events) if (event.takeover) takeovers.set(event.unix_ms, event.takeover);
  write("service", status.service ?? "");
  write("source", `Live from machine ${machine} (${status.role}) · ${clock(unix_ms)}`);
  showVerdict(verdictOn(status), [status.note, status.storage?.note].filter(Boolean).join(" "));
  showPair(status);
  showClients(events.findLast(isTakeover));
  showEvents(events, unix_ms);
  drawCharts(points, events, unix_ms);
}

function showSilence(what) {
  const since = answeredAt ? `It last answered at ${clock(answeredAt)}, and all below is from then. ` : "";
  write("source", "Not live");
  write("noticed", "Not known here.");
  write("noticed-when", "If the backup has taken over, its page says what clients noticed.");
  showFigures("takeover-figures", {});
  showVerdict(["bad", `${machine ? `Machine ${machine}` : "This machine"} ${what}`,
    `${since}The service may be running on another machine. This page keeps trying.`]);
}

async function refresh() {
  const answer = await fetch("page.json", { signal: AbortSignal.timeout(PATIENCE_MS) })
    .then((response) => response.json()).catch(() => null);
  document.body.classList.toggle("stale", !answer?.live);
  if (!answer?.live) return showSilence(answer ? "is not answering: its main loop is stuck or starting" : "is not answering");
  answeredAt = Date.now();
  show(answer);
}

// A mistake in showing one answer must not leave the page frozen and looking live.
for (;;) {
  await refresh().catch((error) => showVerdict(["bad", "This page has failed", String(error)]));
  await new Promise((resolve) => setTimeout(resolve, ASK_EVERY_MS));
}
