// Package conformance tests the Go, Java and TypeScript clients against docs/reference/client-contract.md.
// Its tests need the build tag clients, and the builds that .ci/check-clients makes.
//
// A driver is a program with the arguments CLUSTER_FILE, MAX_PENDING_CALLS and SILENCE_TIMEOUT_MS, which is 0 for
// the default. It starts a call for each line "ID METHOD TIMEOUT_MS REQUEST" of its input, and prints "ID CODE RESPONSE"
// when the call ends. The messages are protobuf in base64. With a CODE other than 0, RESPONSE is the error message in
// base64. At the end of its input the driver closes the client, and must then exit by itself.
package conformance
