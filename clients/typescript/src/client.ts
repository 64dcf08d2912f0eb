import { inspect } from "node:util";

import { status } from "@grpc/grpc-js";

import type { Request } from "./call.js";
import { Dispatcher } from "./dispatcher.js";
import { type Codec, encodeItem, encodeRequest } from "./encoding.js";
import { type Failure, KaldenError } from "./error.js";
import { Gateway } from "./gateway.js";
import { AdminDefinition } from "./generated/kalden/v1/admin.js";
import { BackupDefinition } from "./generated/kalden/v1/backup.js";
import { CosigningDefinition } from "./generated/kalden/v1/cosigning.js";
import { HistoryDefinition } from "./generated/kalden/v1/history.js";
import { EvidenceDefinition } from "./generated/kalden/v1/evidence.js";
import { FeedDefinition } from "./generated/kalden/v1/feed.js";
import { ImportDefinition } from "./generated/kalden/v1/import.js";
import {
  BatchPostTransfersRequest, type BatchPostTransfersResponse, type DeepPartial, LedgerDefinition, ReadItem, TransferItem, type TransferResult,
} from "./generated/kalden/v1/ledger.js";
import { ProofsDefinition } from "./generated/kalden/v1/proofs.js";
import { SearchDefinition } from "./generated/kalden/v1/search.js";
import { getLimits, loadOptions, type Options } from "./options.js";
import { convertFailure, createTransferProtocol, READ_PROTOCOL } from "./protocol.js";
import { getRoutingKey } from "./routing.js";

const MAX_ONLINE_POSTING_COUNT = 128;
const MAX_ONLINE_ROW_COUNT = 128;
/** No valid item is larger. A far larger one would end the stream that it shares with other calls. */
const MAX_ITEM_BYTES = 1 << 20;
/** A gateway refuses a larger message with the status of an overload, which would be retried. */
const MAX_REQUEST_BYTES = 32 << 20;

export interface CallOptions {
  /** Replaces the client's timeoutMs. With 0 or less, the call ends without an attempt. */
  timeoutMs?: number;
}

interface MethodDefinition {
  name: string;
  requestType: Codec;
  responseType: Codec;
  responseStream: boolean;
}

interface ServiceDefinition {
  fullName: string;
  methods: Record<string, MethodDefinition>;
}

type Method<Definition extends MethodDefinition> =
  (request: DeepPartial<ReturnType<Definition["requestType"]["decode"]>>, options?: CallOptions) => Promise<ReturnType<Definition["responseType"]["decode"]>>;

/** The unary methods of a service. */
export type Service<Definition extends ServiceDefinition, Methods extends ServiceDefinition["methods"] = Definition["methods"]> = {
  [Name in keyof Methods as Methods[Name]["responseStream"] extends true ? never : Name]: Method<Methods[Name]>;
};

type Invoker = (request: object, timeoutMs: number) => Promise<unknown>;

/** Large reads get streams of their own: a gateway pauses a stream whose unfinished reads have large results. */
function isBulkRead(request?: { accountIds?: string[]; pageSize?: number }): boolean {
  return [request?.accountIds?.length, request?.pageSize].some((rowCount) => typeof rowCount === "number" && rowCount > MAX_ONLINE_ROW_COUNT);
}

function throwError({ code, message }: Failure): never {
  throw new KaldenError(code, message);
}

/** Encodes message at once, so that later changes to it have no effect. The promise is rejected with a Failure. */
function submitMessage(dispatcher: Dispatcher, codec: Codec, message: object, timeoutMs: number, unaryMethod?: Request["unaryMethod"]): Promise<unknown> {
  let request: Request;
  try {
    if (typeof timeoutMs !== "number" || Number.isNaN(timeoutMs)) {
      throw new TypeError(`timeoutMs=${inspect(timeoutMs)} must be a number`);
    }
    request = unaryMethod ? { body: encodeRequest(codec, message), unaryMethod } : encodeItem(codec, message);
    request.routingKey = unaryMethod ? undefined : getRoutingKey(message, codec === TransferItem);
    const maxBytes = unaryMethod ? MAX_REQUEST_BYTES : MAX_ITEM_BYTES;
    if (request.body.length > maxBytes) {
      throw new RangeError(`the request has ${request.body.length} bytes, expected at most ${maxBytes}`);
    }
  } catch (error) {
    return Promise.reject({ code: status.INVALID_ARGUMENT, message: (error as Error).message, isAmbiguous: false });
  }
  return dispatcher.submitCall(request, timeoutMs);
}

/**
 * Batches concurrent calls, fails over between gateways, and retries with the same request key. One client serves a whole program.
 * An operation, such as a transfer, always yields a TransferResult. Any other call is rejected with a KaldenError if it fails.
 */
export class Client {
  readonly ledger: Service<LedgerDefinition>;
  readonly evidence: Service<EvidenceDefinition>;
  readonly feed: Service<FeedDefinition>;
  readonly proofs: Service<ProofsDefinition>;
  readonly search: Service<SearchDefinition>;
  readonly import: Service<ImportDefinition>;
  readonly backup: Service<BackupDefinition>;
  readonly cosigning: Service<CosigningDefinition>;
  readonly history: Service<HistoryDefinition>;
  readonly admin: Service<AdminDefinition>;
  readonly #timeoutMs: number;
  readonly #transfers: Dispatcher;
  readonly #bulkTransfers: Dispatcher;
  readonly #reads: Dispatcher;
  readonly #bulkReads: Dispatcher;

  /** Creates a client from a cluster.json. */
  static open(clusterFile: string): Client {
    return new Client(loadOptions(clusterFile));
  }

  constructor(options: Options) {
    const limits = getLimits(options);
    this.#timeoutMs = limits.timeoutMs;
    // Streams of one connection share its flow control, so each has its own.
    const createGateways = (): Gateway[] => options.urls.map((url) => new Gateway(url, options, limits.silenceTimeoutMs));
    this.#transfers = new Dispatcher(createGateways(), createTransferProtocol(false), limits);
    this.#bulkTransfers = new Dispatcher(createGateways(), createTransferProtocol(true), limits);
    this.#reads = new Dispatcher(createGateways(), READ_PROTOCOL, limits);
    this.#bulkReads = new Dispatcher(createGateways(), { ...READ_PROTOCOL, followsHints: false }, limits);
    this.ledger = this.#bindService(LedgerDefinition);
    this.evidence = this.#bindService(EvidenceDefinition);
    this.feed = this.#bindService(FeedDefinition);
    this.proofs = this.#bindService(ProofsDefinition);
    this.search = this.#bindService(SearchDefinition);
    this.import = this.#bindService(ImportDefinition);
    this.backup = this.#bindService(BackupDefinition);
    this.cosigning = this.#bindService(CosigningDefinition);
    this.history = this.#bindService(HistoryDefinition);
    this.admin = this.#bindService(AdminDefinition);
  }

  /** Ends the unfinished calls, and lets the process exit. Operations in flight end with UNKNOWN. */
  close(): void {
    [this.#transfers, this.#bulkTransfers, this.#reads, this.#bulkReads].forEach((dispatcher) => dispatcher.close());
  }

  #bindService<Definition extends ServiceDefinition>(service: Definition): Service<Definition> {
    const entries = Object.entries(service.methods).filter(([, method]) => !method.responseStream).map(([name, method]) => {
      const invoke = (service.fullName === LedgerDefinition.fullName && this.#findStreamInvoker(name)) || this.#createUnaryInvoker(service, method);
      return [name, (request: object, options?: CallOptions) => invoke(request, options?.timeoutMs ?? this.#timeoutMs)];
    });
    return Object.fromEntries(entries) as Service<Definition>;
  }

  #createUnaryInvoker(service: ServiceDefinition, method: MethodDefinition): Invoker {
    const unaryMethod = { path: `/${service.fullName}/${method.name}`, decode: (bytes: Buffer) => method.responseType.decode(bytes) };
    return (request, timeoutMs) => submitMessage(this.#reads, method.requestType, request, timeoutMs, unaryMethod).catch(throwError);
  }

  /** The fields of a stream's item have the names of the methods that they stand for. */
  #findStreamInvoker(methodName: string): Invoker | undefined {
    const field = methodName === "postTransfer" ? "transfer" : methodName;
    if (field in TransferItem.create()) {
      return (request, timeoutMs) => postOperation(this.#transfers, field, request, timeoutMs);
    }
    if (field in ReadItem.create()) {
      return (request, timeoutMs) => submitMessage(isBulkRead(request) ? this.#bulkReads : this.#reads, ReadItem, { [field]: request }, timeoutMs).catch(throwError);
    }
    return methodName === "batchPostTransfers" ? this.#postBatch.bind(this) : undefined;
  }

  async #postBatch(batch: DeepPartial<BatchPostTransfersRequest>, timeoutMs: number): Promise<BatchPostTransfersResponse> {
    try {
      // Each transfer is a call by itself, and is validated as one.
      encodeRequest(BatchPostTransfersRequest, Array.isArray(batch.transfers) ? Object.create(batch, { transfers: { value: [] } }) : batch);
    } catch (error) {
      throw new KaldenError(status.INVALID_ARGUMENT, (error as Error).message);
    }
    const { transfers = [] } = batch;
    const postingCount = transfers.reduce((count, transfer) => count + (transfer?.postings?.length ?? 0), 0);
    const dispatcher = postingCount > MAX_ONLINE_POSTING_COUNT ? this.#bulkTransfers : this.#transfers;
    return { results: await Promise.all(Array.from(transfers, (transfer) => postOperation(dispatcher, "transfer", transfer, timeoutMs))) };
  }
}

function postOperation(dispatcher: Dispatcher, field: string, operation: { requestKey?: string }, timeoutMs: number): Promise<TransferResult> {
  const requestKey = typeof operation?.requestKey === "string" ? operation.requestKey : "";
  return submitMessage(dispatcher, TransferItem, { [field]: operation ?? null }, timeoutMs).catch((failure: Failure) => convertFailure(requestKey, failure)) as Promise<TransferResult>;
}
