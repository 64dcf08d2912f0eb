// The driver of the TypeScript client, as doc.go specifies it.
import { Buffer } from "node:buffer";
import { argv, stdin, stdout } from "node:process";
import { createInterface } from "node:readline";

import { Client, loadOptions } from "../typescript/dist/index.js";

const client = new Client({ ...loadOptions(argv[2]), maxPendingCalls: Number(argv[3]), silenceTimeoutMs: Number(argv[4]) || undefined });
const modules = {};

for await (const line of createInterface({ input: stdin })) {
  const [id, path, timeoutMs, request] = line.split(" ");
  const [serviceName, methodName] = path.split(/[./]/).slice(-2);
  modules[serviceName] ??= await import(`../typescript/dist/generated/kalden/v1/${serviceName.toLowerCase()}.js`);
  const [name, method] = Object.entries(modules[serviceName][`${serviceName}Definition`].methods).find((entry) => entry[1].name === methodName);
  const printResult = (code, content) => stdout.write(`${id} ${code} ${Buffer.from(content).toString("base64")}\n`);
  client[serviceName.toLowerCase()][name](method.requestType.decode(Buffer.from(request, "base64")), { timeoutMs: Number(timeoutMs) }).then(
    (response) => printResult(0, method.responseType.encode(response).finish()),
    (error) => printResult(error.code, error.message),
  );
}
client.close();
