import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";

export interface Options {
  /** The gateways, as https://host:port. */
  urls: string[];
  /** The CA of the gateways' certificates; by default the system's roots. */
  caFile?: string;
  /** The credential is a token, or certificateFile and keyFile. */
  token?: string;
  certificateFile?: string;
  keyFile?: string;
  /** The deadline of a call, retries included; by default 5,000. */
  timeoutMs?: number;
  /** The silence after which the calls of a gateway move to another; by default 300. Raise it on a slow network. */
  silenceTimeoutMs?: number;
  /** The limit of unfinished operations, and separately of bulk transfers, of large reads and of other calls; by default 262,144. */
  maxPendingCalls?: number;
}

export type Limits = Required<Pick<Options, "timeoutMs" | "silenceTimeoutMs" | "maxPendingCalls">>;

interface ClusterFile {
  version?: number;
  gateways?: { url: string }[];
  ca_file?: string;
  token?: string;
  certificate_file?: string;
  key_file?: string;
}

const CLUSTER_FILE_VERSION = 1;

/** Reads a cluster.json. */
export function loadOptions(path: string): Options {
  const file = JSON.parse(new TextDecoder().decode(readFileSync(path))) as ClusterFile;
  if ((file.version ?? 0) > CLUSTER_FILE_VERSION) {
    throw new Error(`cluster file ${path} has version=${file.version}; this client reads version ${CLUSTER_FILE_VERSION}`);
  }
  const resolvePath = (name?: string): string | undefined => (name ? resolve(dirname(path), name) : undefined);
  return {
    urls: (file.gateways ?? []).map((gateway) => gateway.url),
    caFile: resolvePath(file.ca_file),
    token: file.token,
    certificateFile: resolvePath(file.certificate_file),
    keyFile: resolvePath(file.key_file),
  };
}

function requirePositive(name: string, value: number): number {
  if (!(typeof value === "number" && value > 0 && value < 2 ** 31)) {
    throw new RangeError(`${name}=${value} must be a positive number below 2^31`);
  }
  return value;
}

/** Validates options, and applies the defaults. */
export function getLimits(options: Options): Limits {
  if (options.urls.length === 0) {
    throw new RangeError("option urls is empty: at least one gateway is required");
  }
  if (!options.token && !options.certificateFile) {
    throw new RangeError("options token and certificateFile are both empty: one credential is required");
  }
  return {
    timeoutMs: requirePositive("timeoutMs", options.timeoutMs ?? 5000),
    silenceTimeoutMs: requirePositive("silenceTimeoutMs", options.silenceTimeoutMs ?? 300),
    maxPendingCalls: requirePositive("maxPendingCalls", options.maxPendingCalls ?? 1 << 18),
  };
}
