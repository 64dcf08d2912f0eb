import { setMaxListeners } from "node:events";
import { readFileSync } from "node:fs";
import { isIP } from "node:net";
import { checkServerIdentity } from "node:tls";

import { Client, type ClientDuplexStream, type ClientUnaryCall, connectivityState, credentials, Metadata, type requestCallback } from "@grpc/grpc-js";

import { BufferingCredentials } from "./buffered-socket.js";
import type { Options } from "./options.js";
import { type AbortableAddress, ADDRESS_OPTION, SCHEME } from "./resolver.js";

const MIN_CONNECTION_TIMEOUT_MS = 10_000;
const PING_INTERVAL_MS = 2000;
const MAX_TIMER_MS = 2 ** 31 - 1;

interface Connection {
  client: Client;
  /** On the clock of performance.now. */
  startTime: number;
  /** It destroys the sockets of client. */
  controller: AbortController;
}

const convertBytes = (bytes: Uint8Array): Buffer => Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
const readOptionalFile = (path?: string): Buffer | null => (path ? readFileSync(path) : null);

/** The authenticated connection to one gateway. It sends requests that are already encoded. */
export class Gateway {
  /** A connection may be silent this long after a ping. A connection that is not ready at this age is replaced, because grpc-js has no timeout for a handshake. */
  readonly #timeoutMs: number;
  readonly #connect: () => Connection;
  #connection: Connection;
  readonly #metadata = new Metadata();

  constructor(readonly url: string, options: Options, silenceTimeoutMs: number) {
    this.#timeoutMs = Math.max(MIN_CONNECTION_TIMEOUT_MS, silenceTimeoutMs);
    const { protocol, hostname, port, pathname } = new URL(url);
    if (protocol !== "https:" || pathname !== "/") {
      throw new RangeError(`option urls: "${url}" must have the form https://host:port`);
    }
    const host = hostname.replace(/^\[|\]$/g, "");
    const tls = credentials.createSsl(readOptionalFile(options.caFile), readOptionalFile(options.keyFile), readOptionalFile(options.certificateFile), {
      checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
    });
    const channelCredentials = new BufferingCredentials(tls, Math.min(PING_INTERVAL_MS + this.#timeoutMs, MAX_TIMER_MS));
    const channelOptions = {
      // grpc-js would also apply http_proxy, which is meant for plain HTTP.
      "grpc.enable_http_proxy": Number(Boolean(process.env.grpc_proxy || process.env.https_proxy)),
      "grpc.use_local_subchannel_pool": 1,
      "grpc.initial_reconnect_backoff_ms": 100,
      "grpc.max_reconnect_backoff_ms": 1000,
      "grpc.keepalive_time_ms": PING_INTERVAL_MS,
      // A ping can wait behind an upload, so BufferingCredentials takes any received byte for its answer.
      "grpc.keepalive_timeout_ms": MAX_TIMER_MS,
      "grpc.keepalive_permit_without_calls": 1,
      "grpc-node.flow_control_window": 4 << 20,
      // TLS does not permit an IP address as the server name. The certificate is still checked against host.
      ...(isIP(host) && { "grpc.ssl_target_name_override": "gateway.invalid" }),
    };
    this.#connect = () => {
      const controller = new AbortController();
      const address: AbortableAddress = { host, port: Number(port || 443), signal: controller.signal };
      setMaxListeners(0, controller.signal); // Each attempt to connect adds one.
      const client = new Client(`${SCHEME}:${hostname}:${address.port}`, channelCredentials, { ...channelOptions, [ADDRESS_OPTION]: address });
      return { client, startTime: performance.now(), controller };
    };
    this.#connection = this.#connect();
    if (options.token) {
      this.#metadata.set("authorization", `Bearer ${options.token}`);
    }
  }

  openStream<Response>(path: string, decode: (bytes: Buffer) => Response): ClientDuplexStream<Uint8Array, Response> {
    const { client, startTime } = this.#connection;
    if (client.getChannel().getConnectivityState(false) !== connectivityState.READY && performance.now() - startTime > this.#timeoutMs) {
      this.close();
      this.#connection = this.#connect();
    }
    return this.#connection.client.makeBidiStreamRequest(path, convertBytes, decode, this.#metadata);
  }

  callUnary(path: string, request: Uint8Array, decode: (bytes: Buffer) => unknown, timeoutMs: number, done: requestCallback<unknown>): ClientUnaryCall {
    return this.#connection.client.makeUnaryRequest(path, convertBytes, decode, request, this.#metadata, { deadline: Date.now() + timeoutMs }, done);
  }

  close(): void {
    this.#connection.client.close();
    this.#connection.controller.abort();
  }
}
