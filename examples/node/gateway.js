// An ordinary gateway, which knows nothing of Abreast. Each store gets a link of its own to the
// issuer, which is found by name, and is counted in StatsD.
//
// Usage: node gateway.js PORT ISSUER STATSD
const dgram = require("node:dgram");
const dns = require("node:dns");
const net = require("node:net");
const os = require("node:os");
const { pipeline } = require("node:stream");

const [port, issuer, statsd] = process.argv.slice(2);
const metrics = dgram.createSocket("udp4").on("error", console.error);

net.createServer((store) => {
  store.on("error", console.error);
  // This asks through c-ares. send() finds StatsD through libc, in a thread of the pool.
  dns.resolve4(issuer, (failure, addresses) => {
    if (failure) return store.destroy(failure);
    pipeline(store, net.connect(8583, addresses[0]), store, () => {});
    metrics.send(`${os.hostname()}.stores:1|c`, 8125, statsd);
  });
}).listen(port, () => console.log("Listening on", Object.keys(os.networkInterfaces()).join(" and ")));
