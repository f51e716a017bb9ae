#!/usr/bin/env node
// A client of the authorizer whose messages are packed and unpacked by the iso_8583 package, which
// knows nothing of this project. See docs/testing/load.md.
'use strict';

const assert = require('node:assert/strict');
const { once } = require('node:events');
const net = require('node:net');
const { setTimeout: sleep } = require('node:timers/promises');
const { parseArgs } = require('node:util');
const Iso8583 = require('iso_8583');

const CLOCK_TOLERANCE_MS = 2000;

function parseOptions() {
  const numbers = {
    card: 0, rate: 50, duration: 10, 'hw-share': 0, patience: 30, 'max-stall-ms': Infinity,
  };
  const names = ['server', ...Object.keys(numbers)];
  const { values } = parseArgs({
    options: Object.fromEntries(names.map((name) => [name, { type: 'string' }])),
  });
  for (const name of Object.keys(numbers)) {
    numbers[name] = Number(values[name] ?? numbers[name]);
    if (!(numbers[name] >= 0)) throw new Error(`--${name} takes a number that is not negative.`);
  }
  if (numbers.rate === 0) throw new Error('--rate must be above 0.');
  const [host, port = 8583] = (values.server ?? '127.0.0.1').split(':');
  return { ...numbers, host, port: Number(port) };
}

const padded = (number, width) => String(number).padStart(width, '0');
const clockField = (ms) => new Date(ms).toISOString().slice(5, 19).replace(/\D/g, '');

function cardNumber(index) {
  const digits = `4${padded(index, 14)}`;
  const sum = [...digits].reduce(
    (total, digit, place) => total + Number(place % 2 === 0 ? '0246813579'[digit] : digit), 0);
  return digits + ((10 - (sum % 10)) % 10);
}

function isPlausibleClock(field, sentMs) {
  for (let ms = sentMs - CLOCK_TOLERANCE_MS; ms <= Date.now() + CLOCK_TOLERANCE_MS; ms += 500) {
    if (clockField(ms) === field) return true;
  }
  return false;
}

// One connection. Requests are pipelined, and each is a promise of its answer's own fields.
class Connection {
  answered = 0;
  longestStallMs = 0;
  #waiting = []; // At most those of one patience.
  #unread = Buffer.alloc(0);
  #trace = 0;
  #failure = null;

  constructor({ host, port, patience }) {
    this.patience = patience;
    this.socket = net.connect({ host, port, noDelay: true });
    this.socket.on('data', (data) => this.#receive(data));
    this.socket.on('error', (error) => this.#fail(error));
    this.socket.on('end', () => this.#fail(new Error('the server closed the connection')));
  }

  ask(fields) {
    if (this.#failure) return Promise.reject(this.#failure);
    const request = {
      0: '0100', 7: clockField(Date.now()), 11: padded(++this.#trace % 1e6, 6), 41: 'NODE0001',
      ...fields,
    };
    const packed = new Iso8583({ ...request }).getBufferMessage();
    assert.ok(Buffer.isBuffer(packed), `iso_8583 refused a request: ${packed.error}`);
    this.socket.write(packed);
    const timer = setTimeout(
      () => this.#fail(new Error(`nothing came for ${this.patience} s`)), this.patience * 1000);
    return new Promise((resolve, reject) => {
      this.#waiting.push({ request, sentMs: Date.now(), began: performance.now(), resolve, reject });
    }).finally(() => clearTimeout(timer));
  }

  async hangUp() {
    if (this.#failure) throw this.#failure;
    this.socket.end();
    await once(this.socket, 'end', { signal: AbortSignal.timeout(this.patience * 1000) });
  }

  #receive(data) {
    this.#unread = Buffer.concat([this.#unread, data]);
    try {
      while (this.#unread.length > 0) {
        assert.ok(this.#waiting.length > 0, 'bytes came that answer no request');
        const size = this.#unread.length < 2 ? Infinity : 2 + this.#unread.readUInt16BE();
        if (this.#unread.length < size) return;
        this.#takeAnswer(new Iso8583().getIsoJSON(this.#unread.subarray(0, size)));
        this.#unread = this.#unread.subarray(size);
      }
    } catch (error) {
      this.socket.destroy(error);
    }
  }

  #takeAnswer({ 0: type, 2: card, 3: action, 7: clock, 11: trace, 39: code, 41: terminal, ...own }) {
    const { request, sentMs, began, resolve } = this.#waiting[0];
    assert.deepEqual(
      [type, card, action, trace, code, terminal],
      ['0110', request[2], request[3], request[11], '00', request[41]]);
    assert.ok(isPlausibleClock(clock, sentMs), `field 7 is ${clock}`);
    this.#waiting.shift();
    this.answered += 1;
    this.longestStallMs = Math.max(this.longestStallMs, performance.now() - began);
    resolve(own);
  }

  #fail(error) {
    this.#failure ??= error;
    for (const { reject } of this.#waiting.splice(0)) reject(this.#failure);
  }
}

// What the server must hold for a card that only we use.
class Card {
  constructor(connection, index) {
    this.connection = connection;
    this.number = cardNumber(index);
  }

  async open() {
    const answer = await this.#inquire();
    this.balance = Number(answer[54].slice(8));
    this.sequence = Number(answer[62]);
    this.digest = BigInt(`0x${answer[63]}`);
  }

  async purchase(cents, hardwareCode) {
    const echoed = { 4: padded(cents, 12), 49: '840' };
    const { 38: code, ...rest } = await this.connection.ask({
      2: this.number, 3: '000000', 42: 'TOLLBRIDGE00042', ...echoed,
      ...(hardwareCode && { 48: 'HW' }),
    });
    assert.match(code, /^[0-9A-Z]{6}$/);
    this.balance -= cents;
    this.sequence += 1;
    for (const byte of Buffer.from(code)) {
      this.digest = BigInt.asUintN(64, (this.digest ^ BigInt(byte)) * 0x100000001b3n);
    }
    assert.deepEqual(rest, { ...echoed, ...this.#standing() });
  }

  async verify() {
    const answer = await this.#inquire();
    assert.deepEqual(answer, { ...this.#standing(), 63: padded(this.digest.toString(16), 16) });
  }

  #inquire() {
    return this.connection.ask({ 2: this.number, 3: '310000' });
  }

  #standing() {
    return { 54: `0002840C${padded(this.balance, 12)}`, 62: padded(this.sequence, 10) };
  }
}

async function shop(connection, options) {
  let stopping = false;
  let failure = null;
  for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => { stopping = true; });
  const card = new Card(connection, options.card);
  await card.open();
  console.error('connected');
  setInterval(() => console.error(`progress answered=${connection.answered}`), 1000).unref();

  const began = performance.now();
  const until = began + (options.duration || Infinity) * 1000;
  for (let due = began; due < until && !stopping && !failure; due += 1000 / options.rate) {
    await sleep(Math.max(0, due - performance.now()));
    card.purchase(1 + Math.floor(Math.random() * 10000), Math.random() < options['hw-share'])
      .catch((error) => { failure ??= error; });
  }
  await card.verify().catch((error) => { failure ??= error; });
  if (failure) throw failure;
  await connection.hangUp();
}

async function main() {
  const options = parseOptions();
  const connection = new Connection(options);
  const problems = [];
  await shop(connection, options).catch((error) => problems.push(error.message.replace(/\s+/g, ' ')));
  connection.socket.destroy();
  const stallMs = Number(connection.longestStallMs.toFixed(3));
  if (stallMs > options['max-stall-ms']) {
    problems.push(`a stall of ${stallMs} ms is over the limit of ${options['max-stall-ms']} ms`);
  }
  for (const problem of problems) console.error(`problem ${problem}`);
  const ok = problems.length === 0;
  console.log(
    JSON.stringify({ ok, problems, answered: connection.answered, longest_stall_ms: stallMs }));
  process.exitCode = ok ? 0 : 1;
}

main().catch((error) => {
  console.error(`iso-client: ${error.message}`);
  process.exit(2);
});
