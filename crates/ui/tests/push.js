// A push service on loopback. It checks each request against the RFCs, with none of the product's code.

import assert from "node:assert/strict";
import {
  createDecipheriv,
  createECDH,
  createPublicKey,
  hkdfSync,
  randomBytes,
  verify,
} from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { WebSocketServer } from "ws";
import { until } from "./harness.js";

/** @typedef {import("playwright-core").BrowserContext} Profile */

/** @param {string} text */
const decode = (text) => Buffer.from(text, "base64url");

export class PushService {
  /** As `IP:PORT`. */
  address = "";
  /** @type {{name: string, authorization: string, body: Buffer}[]} Those that no test has taken. */
  posted = [];
  #keys = createECDH("prime256v1");
  #auth = randomBytes(16);

  async start() {
    this.#keys.generateKeys();
    /** @type {Map<string, (message: object) => void>} */
    const channels = new Map();
    const server = createServer(async (request, response) => {
      const [name, body] = [request.url?.slice(1) ?? "", await buffer(request)];
      const { authorization = "", "content-encoding": encoding } = request.headers;
      this.posted.push({ name, authorization, body });
      const data = body.toString("base64url");
      channels.get(name)?.({
        messageType: "notification",
        version: data.slice(0, 16),
        data,
        headers: { encoding },
      });
      response.writeHead(201).end();
    });
    // Firefox can be pointed at a service of one's own.
    new WebSocketServer({ server }).on("connection", (socket) => {
      socket
        .on("error", () => {})
        .on("message", (text) => {
          const { messageType, channelID } = JSON.parse(String(text));
          const say = (/** @type {object} */ more) =>
            socket.send(JSON.stringify({ messageType, channelID, status: 200, ...more }));
          if (messageType === "hello") say({ uaid: "0".repeat(32), use_webpush: true });
          if (messageType !== "register") return;
          channels.set(channelID, say);
          say({ pushEndpoint: `http://${this.address}/${channelID}` });
        });
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
    this.address = `127.0.0.1:${port}`;
  }

  /**
   * Chromium subscribes only with its maker's service, so its pages are given a subscription to this one.
   * @param {Profile} profile
   * @param {string} name
   */
  async standIn(profile, name) {
    const keys = {
      p256dh: this.#keys.getPublicKey("base64url"),
      auth: this.#auth.toString("base64url"),
    };
    const script = `if (globalThis.PushManager) PushManager.prototype.subscribe = async () => {
      const endpoint = "http://${this.address}/" + (globalThis.pushName ?? ${JSON.stringify(name)});
      const made = { endpoint, options: {}, unsubscribe: async () => false };
      PushManager.prototype.getSubscription = async () => made;
      return { ...made, toJSON: () => ({ endpoint, keys: ${JSON.stringify(keys)} }) };
    }`;
    await profile.addInitScript(script);
  }

  /**
   * Hands a profile's next wake-up to its service worker, which is stopped first, and returns the notification.
   * @param {Profile} profile
   * @param {string} name
   */
  async deliver(profile, name) {
    const data = (await this.#take(name)).toString("latin1");
    const blank = await profile.newPage();
    const tools = await profile.newCDPSession(blank);
    const service = /** @type {const} */ ("notifications");
    let [registrationId, origin, shown] = ["", "", ""];
    tools.on("ServiceWorker.workerRegistrationUpdated", ({ registrations: [it] }) => {
      if (it) [registrationId, origin] = [it.registrationId, new URL(it.scopeURL).origin];
    });
    tools.on(
      "BackgroundService.backgroundServiceEventReceived",
      ({ backgroundServiceEvent: it }) => {
        const { Title, Body } = Object.fromEntries(
          it.eventMetadata.map(({ key, value }) => [key, value]),
        );
        if (it.eventName === "Notification displayed") shown = `${Title}: ${Body}`;
      },
    );
    await tools.send("BackgroundService.clearEvents", { service });
    await tools.send("BackgroundService.setRecording", { service, shouldRecord: true });
    await tools.send("BackgroundService.startObserving", { service });
    await tools.send("ServiceWorker.enable");
    await until(() => registrationId);
    await tools.send("ServiceWorker.stopAllWorkers");
    await tools.send("ServiceWorker.deliverPushMessage", { origin, registrationId, data });
    await until(() => shown);
    await blank.close();
    return shown;
  }

  /** @param {string} name */
  async #take(name) {
    const find = () => this.posted.findIndex((it) => it.name === name);
    await until(() => find() >= 0);
    const [{ authorization, body } = assert.fail()] = this.posted.splice(find(), 1);
    this.#checkToken(authorization);
    const [salt, sender] = [body.subarray(0, 16), body.subarray(21, 86)];
    const info = Buffer.concat([Buffer.from("WebPush: info\0"), this.#keys.getPublicKey(), sender]);
    const secret = Buffer.from(
      hkdfSync("sha256", this.#keys.computeSecret(sender), this.#auth, info, 32),
    );
    /** @type {(what: string, bytes: number) => Buffer} */
    const derive = (what, bytes) =>
      Buffer.from(hkdfSync("sha256", secret, salt, `Content-Encoding: ${what}\0`, bytes));
    const cipher = createDecipheriv("aes-128-gcm", derive("aes128gcm", 16), derive("nonce", 12));
    cipher.setAuthTag(body.subarray(-16));
    const padded = Buffer.concat([cipher.update(body.subarray(86, -16)), cipher.final()]);
    return padded.subarray(0, padded.lastIndexOf(2));
  }

  /** @param {string} authorization */
  #checkToken(authorization) {
    const [, head, claims = "", signature = "", key = ""] =
      /^vapid t=(.+)\.(.+)\.(.+), k=(.+)$/.exec(authorization) ?? [];
    const [x, y] = [1, 33].map((at) => decode(key).toString("base64url", at, at + 32));
    const signer = createPublicKey({ format: "jwk", key: { kty: "EC", crv: "P-256", x, y } });
    assert(
      verify(
        "sha256",
        Buffer.from(`${head}.${claims}`),
        { key: signer, dsaEncoding: "ieee-p1363" },
        decode(signature),
      ),
    );
    const { aud, exp } = JSON.parse(String(decode(claims)));
    assert.equal(aud, `http://${this.address}`);
    assert(exp > Date.now() / 1000 && exp < Date.now() / 1000 + 24 * 60 * 60);
  }
}

/** Chromium's tools deliver only text, so this makes bytes of it again in a service worker. */
export const BYTES_FROM_TEXT = `
if (navigator.userAgent.includes("Chrome")) PushMessageData.prototype.arrayBuffer = function () {
  return Uint8Array.from(this.text(), (letter) => letter.charCodeAt(0)).buffer;
};`;
