package audit

import (
	"context"
	"errors"
	"fmt"
	"math/bits"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
)

// recordPageSize keeps each read of the log short for the range that serves it.
const recordPageSize = 1024

// slicesPerReader is the most slices of the log for each concurrent reader, so that all finish at about the same time.
const slicesPerReader = 8

// logClient makes the calls of a client.LogSource through readPage.
type logClient struct {
	kaldenv1.EvidenceClient
	auditor *auditor
}

func (c logClient) ListSealedRecords(ctx context.Context, request *kaldenv1.ListSealedRecordsRequest, _ ...grpc.CallOption) (*kaldenv1.ListSealedRecordsResponse, error) {
	page, err := readPage(ctx, c.auditor, c.EvidenceClient.ListSealedRecords, request)
	if status.Code(err) == codes.NotFound {
		return nil, fmt.Errorf("%w at index %d or in the same page, so the tables were not compared with the log: %w", errSealedRecordLost, request.StartIndex, err)
	} else if err != nil {
		return nil, fmt.Errorf("read the log at index %d: %w", request.StartIndex, err)
	}
	return page, nil
}

func (c logClient) GetConsistencyProof(ctx context.Context, request *kaldenv1.GetConsistencyProofRequest, _ ...grpc.CallOption) (*kaldenv1.ConsistencyProof, error) {
	return readPage(ctx, c.auditor, c.EvidenceClient.GetConsistencyProof, request)
}

func (a *auditor) newLogReader() *logreader.Reader {
	return &logreader.Reader{
		Source: client.LogSource{Evidence: logClient{a.Client, a}}, Checkpoint: a.checkpoint, PageSize: recordPageSize, WorkerCount: 1, DefersVerification: true,
	}
}

// readLog calls checkPage concurrently for the pages in [startIndex, endIndex), and reports records that the checkpoint does not have.
// Neighbouring records are in one range, so only readers that are far apart use different nodes.
func (a *auditor) readLog(ctx context.Context, startIndex, endIndex uint64, report *Report, checkPage func(context.Context, logreader.Page, *Report) error) error {
	sliceSize := max(recordPageSize, uint64(1)<<bits.Len64((endIndex-startIndex)/uint64(slicesPerReader*a.Concurrency)))
	// With this stride, concurrent readers start evenly spaced.
	stride := (int((endIndex-startIndex+sliceSize-1)/sliceSize) + a.Concurrency - 1) / a.Concurrency
	return a.runConcurrently(ctx, stride*a.Concurrency, func(ctx context.Context, number int) error {
		sliceStart, reader := startIndex+uint64(number%a.Concurrency*stride+number/a.Concurrency)*sliceSize, a.newLogReader()
		if sliceStart >= endIndex {
			return nil
		}
		err := reader.SeekIndex(ctx, sliceStart)
		if err == nil {
			err = logreader.ReadPages(ctx, reader, min(sliceStart+sliceSize, endIndex), func(page logreader.Page) (none struct{}, _ error) {
				var pageReport Report
				if err := checkPage(ctx, page, &pageReport); err != nil {
					return none, err
				}
				return none, a.visitPage(ctx, len(page.Leaves), func() { report.addReport(&pageReport) })
			}, func(struct{}, logreader.Cursor) error { return nil })
		}
		if errors.Is(err, logreader.ErrMismatch) {
			return a.visitPage(ctx, 0, func() {
				report.addProblem("the %d stored records do not have the root hash of the checkpoint, at index %d or later", a.checkpoint.TreeSize, sliceStart)
			})
		}
		return err
	})
}

// visitRecords calls visit for each record of page, and reports those that cannot be decoded.
func visitRecords(page logreader.Page, report *Report, visit func(*evidence.Leaf, []evidence.Effect) error) error {
	var effects []evidence.Effect
	for offset, data := range page.Leaves {
		leaf, err := evidence.ParseLeaf(data)
		if report.RecordCount++; err == nil {
			effects, err = leaf.ComputeEffects(effects)
		}
		if err != nil {
			report.addProblem("record %d: %v", page.StartIndex+uint64(offset), err)
		} else if err := visit(&leaf, effects); err != nil {
			return err
		}
	}
	return nil
}
