package calls

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

// apiCall is one call in the form of each interface. Executing it fills response.
type apiCall struct {
	grpcMethod        string
	request, response proto.Message
	// httpRoute is a method and a path. A POST has request as its body.
	httpRoute string
	// arguments are empty if the command line has no such call.
	arguments []string
}

// apiInterface executes a call, fails the benchmark on an error, and returns the call's latency.
type apiInterface struct {
	name        string
	executeCall func(b *testing.B, call apiCall) time.Duration
}

const commandLineName = "cli"

func measureDuration(work func()) time.Duration {
	startTime := time.Now()
	work()
	return time.Since(startTime)
}

func openInterfaces(b *testing.B, cluster *devcluster.Cluster, goClient *client.Client) []apiInterface {
	options, err := client.LoadOptions(cluster.GetClusterFile())
	require.NoError(b, err)
	authorities, err := config.LoadCertificatePool(options.CAFile)
	require.NoError(b, err)
	settings := &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS13}
	connection, err := grpc.NewClient(cluster.Gateways[0].Address, grpc.WithTransportCredentials(credentials.NewTLS(settings)))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, connection.Close()) })
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: settings}}

	return []apiInterface{
		{"grpc", func(b *testing.B, call apiCall) time.Duration {
			ctx := metadata.AppendToOutgoingContext(b.Context(), "authorization", "Bearer "+options.Token)
			return measureDuration(func() { require.NoError(b, connection.Invoke(ctx, call.grpcMethod, call.request, call.response)) })
		}},
		{"http", func(b *testing.B, call apiCall) time.Duration { return executeHTTP(b, httpClient, options, call) }},
		{"client", func(b *testing.B, call apiCall) time.Duration {
			return measureDuration(func() { require.NoError(b, goClient.Invoke(b.Context(), call.grpcMethod, call.request, call.response)) })
		}},
		{commandLineName, func(b *testing.B, call apiCall) time.Duration {
			output, latency := runCommand(b, cluster, call.arguments...)
			require.NoError(b, protojson.Unmarshal(output, call.response))
			return latency
		}},
	}
}

// executeHTTP does not count the caller's own encoding and decoding of JSON.
func executeHTTP(b *testing.B, httpClient *http.Client, options client.Options, call apiCall) time.Duration {
	method, path, _ := strings.Cut(call.httpRoute, " ")
	var body []byte
	var err error
	if method == http.MethodPost {
		body, err = protojson.MarshalOptions{UseProtoNames: true}.Marshal(call.request)
		require.NoError(b, err)
	}
	request, err := http.NewRequestWithContext(b.Context(), method, options.URLs[0]+path, bytes.NewReader(body))
	require.NoError(b, err)
	request.Header.Set("Authorization", "Bearer "+options.Token)
	latency := measureDuration(func() {
		response, err := httpClient.Do(request)
		require.NoError(b, err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		require.NoError(b, err)
		require.Equal(b, http.StatusOK, response.StatusCode, "%s", body)
	})
	require.NoError(b, protojson.Unmarshal(body, call.response))
	return latency
}

func runCommand(b *testing.B, cluster *devcluster.Cluster, arguments ...string) (output []byte, latency time.Duration) {
	command := exec.CommandContext(b.Context(), devclustertest.GetBinary(b), append(arguments, "--json", "--cluster", cluster.GetClusterFile())...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	var err error
	latency = measureDuration(func() { output, err = command.Output() })
	require.NoError(b, err, errorOutput.String())
	return output, latency
}
