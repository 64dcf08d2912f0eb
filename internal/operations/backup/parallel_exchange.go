package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/klauspost/compress/s2"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/network/protocol"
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

// taskOutput holds the result of a task: named streams of blocks. It is a function of the plan and the
// backup, so a reader may continue in the output of another run.
type taskOutput struct {
	database    *pebble.DB
	blockCounts map[string]uint64
	compressed  []byte
}

func getBlockKey(stream string, index uint64) []byte {
	return codec.AppendUint64(append([]byte(stream), 0), index)
}

func (o *taskOutput) appendBlock(stream string, block []byte) error {
	o.blockCounts[stream]++
	o.compressed = s2.Encode(o.compressed[:cap(o.compressed)], block)
	return o.database.Set(getBlockKey(stream, o.blockCounts[stream]-1), o.compressed, pebble.NoSync)
}

func openOutput(path string, isReadOnly bool) (*pebble.DB, error) {
	// Each block is read about once, so few compactions pay off.
	options := &pebble.Options{
		ReadOnly: isReadOnly, DisableWAL: true, MemTableSize: 16 << 20, CacheSize: 1 << 20, Logger: quietLogger{pebble.DefaultLogger},
		L0CompactionThreshold: 64, L0CompactionFileThreshold: 4096, L0StopWritesThreshold: 1 << 20,
	}
	// Blocks are compressed once, for the disk and the network.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	return pebble.Open(path, options)
}

// outputStore keeps the outputs of one node's tasks in a directory, and serves them.
type outputStore struct {
	directory string
	// outputs has an element for each task of the node, by its name. The map is immutable.
	outputs map[string]*storedOutput
}

type storedOutput struct {
	// isReady is closed once database is set.
	isReady  chan struct{}
	database *pebble.DB
}

// runTask calls compute unless an earlier process has completed the task. The output appears in one rename.
func (s *outputStore) runTask(current task, compute func(output *taskOutput, temporaryDirectory string) (summary any, err error)) (err error) {
	path := filepath.Join(s.directory, current.String())
	temporaryDirectory := path + ".partial"
	if err := os.RemoveAll(temporaryDirectory); err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		output, outputPath := taskOutput{blockCounts: map[string]uint64{}}, filepath.Join(temporaryDirectory, "output")
		if output.database, err = openOutput(outputPath, false); err != nil {
			return err
		}
		var summary any
		if summary, err = compute(&output, temporaryDirectory); err == nil {
			err = errors.Join(output.appendBlock(summaryStream, protocol.EncodeJSON(summary)), output.database.Flush())
		}
		if err = errors.Join(err, output.database.Close()); err == nil {
			err = durable.Rename(outputPath, path)
		}
	}
	stored := s.outputs[current.String()]
	if err == nil {
		stored.database, err = openOutput(path, true)
	}
	if err != nil {
		return fmt.Errorf("task %s: %w", current, err)
	}
	close(stored.isReady)
	return nil
}

// servePage answers with the length-prefixed blocks of a stream from an index on: all of them, or at least pageBytes.
func (s *outputStore) servePage(response http.ResponseWriter, request *http.Request) {
	stored := s.outputs[request.PathValue("task")]
	index, err := strconv.ParseUint(request.PathValue("index"), 10, 64)
	if stored == nil || err != nil {
		http.NotFound(response, request)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), maxTaskWait)
	defer cancel()
	select {
	case <-stored.isReady:
	case <-ctx.Done():
		http.Error(response, "the task is not complete", http.StatusServiceUnavailable)
		return
	}
	page, err := stored.readPage(request.PathValue("stream"), index)
	if err != nil {
		http.Error(response, fmt.Sprintf("%v; delete %q and repeat its restore-node", err, filepath.Join(s.directory, request.PathValue("task"))), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Length", strconv.Itoa(len(page)))
	_, _ = response.Write(page) // The client repeats an incomplete read.
}

func (o *storedOutput) readPage(stream string, index uint64) (page []byte, err error) {
	iterator, err := o.database.NewIter(&pebble.IterOptions{LowerBound: getBlockKey(stream, index), UpperBound: append([]byte(stream), 1)})
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if page = codec.AppendBytes(page, iterator.Value()); len(page) >= pageBytes {
			break
		}
	}
	return page, iterator.Close()
}

func (s *outputStore) closeOutputs() (err error) {
	for _, stored := range s.outputs {
		if stored.database != nil {
			err = errors.Join(err, stored.database.Close())
		}
	}
	return err
}

// outputClient reads the outputs of all nodes, and waits for as long as one is absent.
type outputClient struct {
	*http.Client
	nodes  []provision.Member
	logger *slog.Logger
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
