-- wrk ... -- PAGE PAUSE_MS: checks each answer against the file PAGE, and ends with a line of JSON.
-- With a pause after each answer, it also prints a dot for each.

local threads = {}

function setup(thread)
  table.insert(threads, thread)
end

function init(arguments)
  local page = io.open(arguments[1], "rb"):read("*a")
  local pause_ms = tonumber(arguments[2])
  wrong = 0
  -- wrk looks for these two only once this has returned.
  function response(status, _, body)
    if status ~= 200 or body ~= page then wrong = wrong + 1 end
    if pause_ms > 0 then io.stderr:write(".") end
  end
  if pause_ms > 0 then
    function delay() return pause_ms end
  end
end

function done(summary, latency)
  local errors, all_wrong = summary.errors, 0
  for _, thread in ipairs(threads) do all_wrong = all_wrong + thread:get("wrong") end
  print(string.format(
    '{"answered": %d, "rate": %f, "p99_ms": %f, "max_ms": %f, "wrong": %d, "errors": %d}',
    summary.requests, summary.requests / summary.duration * 1e6, latency:percentile(99) / 1e3,
    latency.max / 1e3, all_wrong, errors.connect + errors.read + errors.write + errors.timeout))
end
