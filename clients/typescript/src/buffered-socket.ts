import type { Socket } from "node:net";
import { Duplex } from "node:stream";

import { ChannelCredentials, type ChannelOptions, type experimental } from "@grpc/grpc-js";

/**
 * Node's HTTP/2 session reads nothing while a write is pending, so a slow upload would hide the heartbeats. This wrapper completes
 * each write at once; HTTP/2's flow control bounds what socket then buffers. It fails if socket receives nothing for readTimeoutMs.
 */
function bufferSocket(socket: Socket, readTimeoutMs: number): Duplex {
  const buffered = new Duplex({
    allowHalfOpen: false,
    read: () => undefined,
    writev(chunks, done) {
      socket.write(Buffer.concat(chunks.map(({ chunk }) => chunk as Buffer)));
      done();
    },
    final(done) {
      socket.end();
      done();
    },
    destroy(error, done) {
      clearTimeout(readTimer);
      socket.destroy();
      done(error);
    },
  });
  const readTimer = setTimeout(() => buffered.destroy(new Error(`the connection has received nothing for ${readTimeoutMs} ms`)), readTimeoutMs).unref();
  socket.on("data", (chunk: Buffer) => {
    readTimer.refresh();
    buffered.push(chunk);
  });
  socket.on("error", (error) => buffered.destroy(error));
  socket.on("end", () => buffered.push(null));
  socket.on("close", () => socket.readableEnded || buffered.destroy());
  return buffered;
}

/** Applies bufferSocket to each connection of tls. */
export class BufferingCredentials extends ChannelCredentials {
  constructor(private readonly tls: ChannelCredentials, private readonly readTimeoutMs: number) {
    super();
  }

  _isSecure(): boolean {
    return this.tls._isSecure();
  }

  _equals(other: ChannelCredentials): boolean {
    return this === other;
  }

  _createSecureConnector(target: experimental.GrpcUri, options: ChannelOptions): experimental.SecureConnector {
    const connector = this.tls._createSecureConnector(target, options);
    return {
      connect: async (plainSocket) => {
        const { socket, secure } = await connector.connect(plainSocket);
        // grpc-js passes it to http2.connect, which takes any Duplex.
        return { socket: bufferSocket(socket, this.readTimeoutMs) as Socket, secure };
      },
      waitForReady: () => connector.waitForReady(),
      getCallCredentials: () => connector.getCallCredentials(),
      destroy: () => connector.destroy(),
    };
  }
}
