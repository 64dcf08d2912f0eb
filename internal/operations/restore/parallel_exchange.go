package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	summaryStream    = "summary"
	pageBytes        = 1 << 20
	fetchWorkerCount = 4
	// maxTaskWait is how long a request waits for its task.
	maxTaskWait     = 5 * time.Second
	fetchTimeout    = time.Minute
	fetchRetryDelay = 200 * time.Millisecond
	waitLogInterval = 10 * time.Second
)

// task is one unit of a parallel restore. The node with the index task.index modulo the node count runs it.
type task struct {
	stage string
	index int
}

func (t task) String() string { return fmt.Sprint(t.stage, "-", t.index) }

// outputClient reads the outputs of all nodes, and waits for as long as one is absent.
type outputClient struct {
	*http.Client
	nodes      []provision.Member
	logger     *slog.Logger
	retryCount atomic.Int64
	// logMutex protects logTime, the time of the last message about a wait.
	logMutex sync.Mutex
	logTime  time.Time
}

func newOutputClient(node *config.Node, nodes []provision.Member, logger *slog.Logger) (*outputClient, error) {
	tlsConfig, err := node.LoadClusterTLS()
	transport := &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: 4 * fetchWorkerCount, IdleConnTimeout: fetchTimeout}
	return &outputClient{Client: &http.Client{Transport: transport, Timeout: fetchTimeout}, nodes: nodes, logger: logger, logTime: time.Now()}, err
}

func (c *outputClient) sendRequest(ctx context.Context, method string, node provision.Member, path string) (body []byte, isRetryable bool, err error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+node.Address+path, http.NoBody)
	if err != nil {
		return nil, false, err
	}
	response, err := c.Do(request)
	if err != nil {
		return nil, true, err
	}
	defer response.Body.Close()
	body = make([]byte, max(response.ContentLength, 0))
	if _, err = io.ReadFull(response.Body, body); err == nil && response.StatusCode != http.StatusOK {
		return nil, response.StatusCode == http.StatusServiceUnavailable, fmt.Errorf("node=%s answered %s: %.500s", node.Name, response.Status, body)
	}
	return body, true, err
}

func (c *outputClient) fetchPage(ctx context.Context, source task, stream string, index int) ([]byte, error) {
	node := c.nodes[source.index%len(c.nodes)]
	for {
		page, isRetryable, err := c.sendRequest(ctx, http.MethodGet, node, fmt.Sprintf("/%s/%s/%d", source, stream, index))
		if err == nil || !isRetryable {
			return page, err
		}
		c.retryCount.Add(1)
		c.logMutex.Lock()
		if time.Since(c.logTime) >= waitLogInterval {
			c.logTime = time.Now()
			c.logger.Info("waiting for a task", "task", source, "node", node.Name, "reason", err)
		}
		c.logMutex.Unlock()
		select {
		case <-time.After(fetchRetryDelay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// readStreams passes to visit the blocks of count streams, in order. selectStream names each.
func (c *outputClient) readStreams(ctx context.Context, count int, selectStream func(index int) (task, string), visit func(streamIndex, blockIndex int, block []byte) error) error {
	streamIndex := -1
	return tiles.RunPipeline(ctx, 0, uint64(count), fetchWorkerCount, func(index uint64) func() ([]byte, error) {
		source, stream := selectStream(int(index))
		return func() ([]byte, error) { return c.fetchPage(ctx, source, stream, 0) }
	}, func(page []byte) (err error) {
		streamIndex++
		source, stream := selectStream(streamIndex)
		for blockIndex := 0; err == nil; page, err = c.fetchPage(ctx, source, stream, blockIndex) {
			for blocks := codec.NewReader(page); blocks.Len() > 0 && err == nil; blockIndex++ {
				block, decodeErr := s2.Decode(nil, blocks.ReadBytes())
				if err = cmp.Or(decodeErr, ctx.Err()); err == nil {
					err = visit(streamIndex, blockIndex, block)
				}
			}
			if err != nil || len(page) < pageBytes {
				break
			}
		}
		return err
	})
}

// fetchSummaries waits for the first count tasks of stage.
func fetchSummaries[T any](ctx context.Context, client *outputClient, stage string, count int) ([]T, error) {
	summaries := make([]T, count)
	return summaries, client.readStreams(ctx, count, func(index int) (task, string) { return task{stage, index}, summaryStream },
		func(index, _ int, block []byte) error { return json.Unmarshal(block, &summaries[index]) })
}
