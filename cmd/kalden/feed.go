package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// feedChunkSize records are encoded by one goroutine.
const feedChunkSize = 256

func init() { rootCommand.AddCommand(newFeedCommand()) }

func newFeedCommand() *cobra.Command {
	request := &kaldenv1.FeedRequest{}
	var shouldFollow, shouldPrintCompletion bool
	command := newClientCommand(&cobra.Command{Use: "feed", Short: "Print every record in commit order as JSON Lines, and follow the log", Args: cobra.NoArgs},
		func(command *cobra.Command, _ []string, cluster *client.Client) error {
			var endIndex uint64
			if !shouldFollow {
				ctx, cancel := newSealingContext(command)
				defer cancel()
				checkpoint, err := cluster.Evidence.GetCheckpoint(ctx, &kaldenv1.GetCheckpointRequest{Wait: true})
				if err != nil {
					return err
				}
				endIndex = checkpoint.TreeSize
			}
			for page, err := range skipFirstTimeouts(cluster.FollowFeed(command.Context(), request)) {
				if shouldFollow && client.IsTransient(err) {
					fmt.Fprintln(standardError, "kalden: retrying:", err)
					continue
				}
				if err == nil {
					err = writeRecords(getDataOutput(command), page.Records)
				}
				if err == nil && shouldPrintCompletion {
					err = writeCompletion(getDataOutput(command), page)
				}
				if err != nil || !shouldFollow && (len(page.Records) == 0 || page.Records[len(page.Records)-1].Index+1 >= endIndex) {
					return err
				}
			}
			if shouldFollow {
				return nil
			}
			return command.Context().Err()
		})
	command.Flags().StringVar(&request.Cursor, "cursor", "", "start after the record that has this cursor (default: at the first record)")
	command.Flags().BoolVar(&request.FromEnd, "from-end", false, "start after the newest record")
	command.Flags().BoolVar(&shouldFollow, "follow", true, "wait for new records; with false, end after those acknowledged so far")
	command.Flags().BoolVar(&shouldPrintCompletion, "complete-timestamp", false, "after each page, also print a line with the timestamp up to which no record is still to come")
	return command
}

// After maxSkippedTimeoutCount timeouts, the page of FollowFeed has one record.
const maxSkippedTimeoutCount = 6

// skipFirstTimeouts omits up to maxSkippedTimeoutCount timeouts in a row, because each makes the next page smaller.
func skipFirstTimeouts(pages iter.Seq2[*kaldenv1.FeedPage, error]) iter.Seq2[*kaldenv1.FeedPage, error] {
	return func(yield func(*kaldenv1.FeedPage, error) bool) {
		timeoutCount := 0
		for page, err := range pages {
			if status.Code(err) != codes.DeadlineExceeded {
				timeoutCount = 0
			} else if timeoutCount++; timeoutCount <= maxSkippedTimeoutCount {
				continue
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

// writeCompletion writes the line that follows the records of page.
func writeCompletion(output io.Writer, page *kaldenv1.FeedPage) error {
	return json.NewEncoder(output).Encode(struct {
		CompleteTimestamp uint64 `json:"complete_timestamp,string"`
		CompleteTime      string `json:"complete_time"`
		Cursor            string `json:"cursor"`
	}{page.CompleteTimestamp, ledger.FormatTimestamp(page.CompleteTimestamp), page.NextCursor})
}

// writeRecords writes one line for each record.
func writeRecords(output io.Writer, records []*kaldenv1.SealedRecord) error {
	chunks := slices.Collect(slices.Chunk(records, feedChunkSize))
	buffers := make([]bytes.Buffer, len(chunks))
	var encoders errgroup.Group
	for index, chunk := range chunks {
		encoders.Go(func() (err error) {
			var encoded []byte
			for _, record := range chunk {
				if encoded, err = (protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}).MarshalAppend(encoded[:0], record); err == nil {
					err = json.Compact(&buffers[index], encoded)
				}
				if err != nil {
					return fmt.Errorf("encode record %d: %w", record.Index, err)
				}
				buffers[index].WriteByte('\n')
			}
			return nil
		})
	}
	err := encoders.Wait()
	for index := 0; err == nil && index < len(buffers); index++ {
		_, err = buffers[index].WriteTo(output)
	}
	return err
}
