//go:build clients

package conformance

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	defaultTimeout  = 10 * time.Second
	maxPendingCalls = 2000
	// driverTimeout bounds the start and the exit of a driver, and the time by which it may exceed a deadline.
	driverTimeout = time.Minute
)

var driverCommands = map[string][]string{
	"java":       {"java", "--class-path", "../java/target/*:../java/target/dependency/*", "Driver.java"},
	"typescript": {"node", "driver.mjs"},
}

// openFunc creates a client of one language.
type openFunc func(*config.Cluster) grpc.ClientConnInterface

func runForEachClient(t *testing.T, test func(*testing.T, openFunc)) {
	runWithSilenceTimeout(t, 0, test)
}

// runWithSilenceTimeout is runForEachClient with silenceTimeout, of which 0 is each client's default.
func runWithSilenceTimeout(t *testing.T, silenceTimeout time.Duration, test func(*testing.T, openFunc)) {
	for _, language := range []string{"go", "java", "typescript"} {
		t.Run(language, func(t *testing.T) {
			test(t, func(cluster *config.Cluster) grpc.ClientConnInterface {
				clusterFile := filepath.Join(t.TempDir(), "cluster.json")
				require.NoError(t, config.WriteJSON(clusterFile, cluster, config.SecretMode))
				if language == "go" {
					return openGoClient(t, clusterFile, silenceTimeout)
				}
				return startDriver(t, driverCommands[language], clusterFile, silenceTimeout)
			})
		})
	}
}

func openGoClient(t *testing.T, clusterFile string, silenceTimeout time.Duration) *client.Client {
	options, err := client.LoadOptions(clusterFile)
	require.NoError(t, err)
	options.MaxPendingCalls, options.Timeout, options.SilenceTimeout = maxPendingCalls, defaultTimeout, silenceTimeout
	opened, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// driver passes unary calls to the client in another process.
type driver struct {
	grpc.ClientConnInterface
	process     *os.Process
	input       io.Writer
	lastID      atomic.Int64
	resultsByID sync.Map
}

func startDriver(t *testing.T, command []string, clusterFile string, silenceTimeout time.Duration) *driver {
	arguments := []string{clusterFile, strconv.Itoa(maxPendingCalls), fmt.Sprint(silenceTimeout.Milliseconds())}
	process := exec.CommandContext(t.Context(), command[0], slices.Concat(command[1:], arguments)...)
	input, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	process.Stderr, process.Cancel, process.WaitDelay = os.Stderr, input.Close, driverTimeout
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		require.ErrorIs(t, process.Wait(), context.Canceled, "a closed client must let its process exit with status 0")
	})

	started := &driver{process: process.Process, input: input}
	go func() {
		lines := bufio.NewScanner(output)
		for lines.Buffer(nil, 8<<20); lines.Scan(); {
			fields := strings.Split(lines.Text(), " ")
			result, _ := started.resultsByID.LoadAndDelete(fields[0])
			result.(chan []string) <- fields[1:]
		}
	}()
	// An empty batch needs no gateway, so this only waits for the start of the process.
	_, err = kaldenv1.NewLedgerClient(started).BatchPostTransfers(t.Context(), &kaldenv1.BatchPostTransfersRequest{})
	require.NoError(t, err)
	return started
}

func (d *driver) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	timeout := defaultTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	content, err := proto.Marshal(request.(proto.Message))
	if err != nil {
		return err
	}
	id, result := fmt.Sprint(d.lastID.Add(1)), make(chan []string, 1)
	d.resultsByID.Store(id, result)
	if _, err := fmt.Fprintln(d.input, id, method, timeout.Milliseconds(), base64.StdEncoding.EncodeToString(content)); err != nil {
		return err
	}
	select {
	case fields := <-result:
		return parseResult(fields[0], fields[1], response.(proto.Message))
	case <-time.After(timeout + driverTimeout):
		return fmt.Errorf("the driver has not answered method=%s", method)
	}
}

func parseResult(codeText, encodedContent string, response proto.Message) error {
	var code codes.Code
	if err := code.UnmarshalJSON([]byte(codeText)); err != nil {
		return err
	}
	content, err := base64.StdEncoding.DecodeString(encodedContent)
	if err != nil {
		return err
	}
	if code != codes.OK {
		return status.Error(code, string(content))
	}
	return proto.Unmarshal(content, response)
}

func buildTransfer(requestKey, debitAccountID, creditAccountID string, amount int64) *kaldenv1.TransferRequest {
	return &kaldenv1.TransferRequest{
		RequestKey: requestKey, Postings: []*kaldenv1.Posting{{DebitAccountId: debitAccountID, CreditAccountId: creditAccountID, Amount: amount, Currency: "EUR"}},
	}
}
