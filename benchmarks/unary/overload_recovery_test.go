//go:build timing

package unary

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
)

// recoveryDuration is the time after an overload in which calls may still fail, and observedDuration the time after that in which 99% must succeed.
const recoveryDuration, observedDuration = 3 * time.Second, 3 * time.Second

// asyncCall starts one call, and calls done once.
type asyncCall func(done func(isSuccess bool))

// loadPhase counts the calls that were due in it.
type loadPhase struct {
	rate                       float64
	duration                   time.Duration
	offeredCount, successCount atomic.Int64
}

func (p *loadPhase) getSuccessRatio() float64 {
	return float64(p.successCount.Load()) / float64(p.offeredCount.Load())
}

// offerPhases starts calls at the rate of each phase in turn, whatever their results, and then waits for all.
func offerPhases(start asyncCall, phases ...*loadPhase) {
	var calls sync.WaitGroup
	for _, phase := range phases {
		for startTime := time.Now(); time.Since(startTime) < phase.duration; time.Sleep(time.Millisecond) {
			for dueCount := int64(phase.rate * time.Since(startTime).Seconds()); phase.offeredCount.Load() < dueCount; phase.offeredCount.Add(1) {
				calls.Add(1)
				start(func(isSuccess bool) {
					phase.successCount.Add(int64(countSuccess(isSuccess)))
					calls.Done()
				})
			}
		}
	}
	calls.Wait()
}

// measureCapacity returns the successful calls per second of clientCount closed loops.
func measureCapacity(start asyncCall, clientCount int) float64 {
	var successCount atomic.Int64
	defer repeatCalls(clientCount, func() int {
		result := make(chan bool, 1)
		start(func(isSuccess bool) { result <- isSuccess })
		return countSuccess(<-result)
	}, &successCount)()
	return measureRate(&successCount, warmupDuration)
}

// newStreamTransfer posts on a stream, and repeats nothing.
func (g gateway) newStreamTransfer(t *testing.T, timeout time.Duration) asyncCall {
	g.options.MaxAttempts, g.options.Timeout, g.options.SilenceTimeout = 1, timeout, 5*time.Second
	opened := g.openClient(t)
	return func(done func(bool)) {
		if opened.PostTransferAsync(buildTransfers(1).Transfers[0], func(result *kaldenv1.TransferResult) { done(result.IsFinal) }) != nil {
			done(false)
		}
	}
}

// newPooledTransfer posts over HTTP/1.1 with a timeout of 1 s, after which the pool closes the connection.
func (g *gateway) newPooledTransfer(t *testing.T) asyncCall {
	const maxConnectionCount = 4000
	settings := g.settings.Clone()
	settings.CurvePreferences = []tls.CurveID{tls.X25519}
	transport := &http.Transport{TLSClientConfig: settings, TLSHandshakeTimeout: time.Second, MaxIdleConnsPerHost: maxConnectionCount, MaxConnsPerHost: maxConnectionCount}
	t.Cleanup(transport.CloseIdleConnections)
	return func(done func(bool)) {
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			body, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(buildTransfers(1).Transfers[0])
			response, err := transport.RoundTrip(g.buildHTTPRequest(http.MethodPost, "/v1/transfers", body).WithContext(ctx))
			if err == nil {
				body, err = io.ReadAll(response.Body)
				_ = response.Body.Close()
			}
			done(err == nil && bytes.Contains(body, []byte(`"COMMITTED"`)))
		}()
	}
}

// The gateway has one CPU, so that the loads saturate it and not the machine. Each load is relative to the capacity that its test measures.
func TestOverloadsEndWithTheirCause(t *testing.T) {
	resources := devcluster.Resources{GatewayCPUCount: 1, NodeCPUCount: 4, MemoryMiB: 2048, TimeoutScale: 1}
	cluster := devclustertest.Start(t, devcluster.Options{GatewayCount: 1, Resources: resources})
	prepareLedger(t, cluster.GetLayout())
	own, other := findGateway(t, cluster.GetLayout(), 0, provision.AdminCredential), findGateway(t, cluster.GetLayout(), 0, otherIdentity)
	requireRecovery := func(t *testing.T, start asyncCall, rate float64, earlier ...*loadPhase) {
		observed := &loadPhase{rate: rate, duration: observedDuration}
		offerPhases(start, append(earlier, &loadPhase{rate: rate, duration: recoveryDuration}, observed)...)
		require.Greater(t, observed.getSuccessRatio(), 0.99, "rate=%.0f", rate)
	}
	// pauseNodes returns the phase that ends with a pause of 2 s.
	pauseNodes := func(t *testing.T, rate float64) *loadPhase {
		for _, node := range cluster.Nodes {
			time.AfterFunc(time.Second, func() { assert.NoError(t, node.Pause()) })
			time.AfterFunc(3*time.Second, func() { assert.NoError(t, node.Resume()) })
		}
		return &loadPhase{rate: rate, duration: 3 * time.Second}
	}
	postTransfer := own.newStreamTransfer(t, 5*time.Second)
	transferCapacity := measureCapacity(postTransfer, 4096)

	t.Run("transfers beside another identity", func(t *testing.T) {
		var polite sync.WaitGroup
		politePhase, postPolitely := &loadPhase{rate: 50, duration: 6*time.Second + recoveryDuration + observedDuration}, other.newStreamTransfer(t, 5*time.Second)
		polite.Go(func() { offerPhases(postPolitely, politePhase) })
		defer polite.Wait()
		requireRecovery(t, postTransfer, transferCapacity/2, &loadPhase{rate: transferCapacity / 50, duration: time.Second}, &loadPhase{rate: 3 * transferCapacity, duration: 5 * time.Second})
		polite.Wait()
		require.Equal(t, politePhase.offeredCount.Load(), politePhase.successCount.Load())
	})

	t.Run("pages on a stream", func(t *testing.T) {
		own.postHistory(t)
		reader := *own
		reader.options.MaxAttempts, reader.options.SilenceTimeout = 1, 5*time.Second
		opened := reader.openClient(t)
		readPage := func(done func(bool)) {
			if opened.ListEntriesAsync(buildPageRequest(25), func(_ *kaldenv1.ListEntriesResponse, err error) { done(err == nil) }) != nil {
				done(false)
			}
		}
		capacity := measureCapacity(readPage, 1024)
		overload := &loadPhase{rate: 3 * capacity, duration: 3 * time.Second}
		requireRecovery(t, readPage, capacity/2, &loadPhase{rate: 3 * capacity, duration: 3 * time.Second}, overload)
		require.Greater(t, 3*overload.getSuccessRatio(), 0.4, "goodput as a part of capacity=%.0f", capacity)
	})

	t.Run("reconnections", func(t *testing.T) {
		postPooled := own.newPooledTransfer(t)
		rate := 0.4 * measureCapacity(postPooled, 512)
		requireRecovery(t, postPooled, rate, pauseNodes(t, rate))
	})
}
