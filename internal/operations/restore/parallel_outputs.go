package restore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/klauspost/compress/s2"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/base/scratchdb"
	"github.com/kalden/kalden/internal/network/protocol"
)

// outputIndexKey has no zero byte, so it is the key of no block.
const outputIndexKey = "index"

// outputIndex is written last. Pebble takes a damaged record for the end of its MANIFEST, and then opens an
// output without its newest sstables, so only the index tells a short stream from a truncated one.
type outputIndex struct {
	PlanID      string
	BlockCounts map[string]uint64
}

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
		ReadOnly: isReadOnly, MemTableSize: 16 << 20, CacheSize: 1 << 20,
		L0CompactionThreshold: 64, L0CompactionFileThreshold: 4096, L0StopWritesThreshold: 1 << 20,
	}
	// Blocks are compressed once, for the disk and the network.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	return scratchdb.Open(path, options)
}

// outputStore keeps the outputs of one node's tasks in a directory, and serves them.
type outputStore struct {
	directory string
	// planID differs between any two plans.
	planID string
	// outputs has an element for each task of the node, by its name. The map is immutable.
	outputs map[string]*storedOutput
}

type storedOutput struct {
	// isReady is closed once database is set.
	isReady     chan struct{}
	database    *pebble.DB
	blockCounts map[string]uint64
	// checkResult, if not nil, checks the part of the task's result that is outside database.
	checkResult func() error
}

type computeOutput func(output *taskOutput, temporaryDirectory string) (summary any, err error)

// runTask calls compute unless an earlier process has left a complete output of the same plan.
func (s *outputStore) runTask(current task, compute computeOutput) error {
	path, stored := filepath.Join(s.directory, current.String()), s.outputs[current.String()]
	err := stored.loadOutput(path, s.planID)
	if err != nil {
		if err = s.writeOutput(path, compute); err == nil {
			err = stored.loadOutput(path, s.planID)
		}
	}
	if err != nil {
		return fmt.Errorf("task %s: %w", current, err)
	}
	close(stored.isReady)
	return nil
}

// writeOutput replaces path. The output appears in one rename.
func (s *outputStore) writeOutput(path string, compute computeOutput) (err error) {
	temporaryDirectory := path + ".partial"
	if err := errors.Join(os.RemoveAll(path), os.RemoveAll(temporaryDirectory)); err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	output, outputPath := taskOutput{blockCounts: map[string]uint64{}}, filepath.Join(temporaryDirectory, "output")
	if output.database, err = openOutput(outputPath, false); err != nil {
		return err
	}
	summary, err := compute(&output, temporaryDirectory)
	if err == nil {
		err = output.appendBlock(summaryStream, protocol.EncodeJSON(summary))
	}
	if err == nil {
		index := protocol.EncodeJSON(outputIndex{s.planID, output.blockCounts})
		err = errors.Join(output.database.Set([]byte(outputIndexKey), index, pebble.NoSync), output.database.Flush())
	}
	if err = errors.Join(err, output.database.Close()); err != nil {
		return err
	}
	return durable.Rename(outputPath, path)
}

func (o *storedOutput) loadOutput(path, planID string) error {
	database, err := openOutput(path, true)
	if err != nil {
		return err
	}
	var index outputIndex
	encoded, closer, err := database.Get([]byte(outputIndexKey))
	if err == nil {
		err = errors.Join(json.Unmarshal(encoded, &index), closer.Close())
	}
	if err == nil && index.PlanID != planID {
		err = errors.New("it belongs to another plan")
	}
	if err != nil {
		return errors.Join(fmt.Errorf("read the index of output %q: %w", path, err), database.Close())
	}
	o.database, o.blockCounts = database, index.BlockCounts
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
	if stored.checkResult != nil {
		if err := stored.checkResult(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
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
	for iterator.First(); index < o.blockCounts[stream] && len(page) < pageBytes; iterator.Next() {
		if !iterator.Valid() || !bytes.Equal(iterator.Key(), getBlockKey(stream, index)) {
			return nil, errors.Join(fmt.Errorf("stream=%s lacks block %d of %d", stream, index, o.blockCounts[stream]), iterator.Close())
		}
		page, index = codec.AppendBytes(page, iterator.Value()), index+1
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
