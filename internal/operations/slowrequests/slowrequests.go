// Package slowrequests collects the traces of slow requests from all gateways.
package slowrequests

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

// FetchEvents returns the events of those of options.URLs that answer, in order of their start, and the errors of the others.
func FetchEvents(ctx context.Context, options client.Options, request *kaldenv1.ListSlowRequestsRequest) (events []*kaldenv1.SlowEvent, err error) {
	responses, errs := make([]*kaldenv1.ListSlowRequestsResponse, len(options.URLs)), make([]error, len(options.URLs))
	var goroutines sync.WaitGroup
	for index, url := range options.URLs {
		goroutines.Go(func() { responses[index], errs[index] = fetchTrace(ctx, options, url, request) })
	}
	goroutines.Wait()
	for index, response := range responses {
		if errs[index] == nil {
			events = append(events, response.Events...)
		} else {
			err = errors.Join(err, fmt.Errorf("gateway url=%s: %w", options.URLs[index], errs[index]))
		}
	}
	slices.SortStableFunc(events, func(left, right *kaldenv1.SlowEvent) int { return strings.Compare(left.StartTime, right.StartTime) })
	return events, err
}

func fetchTrace(ctx context.Context, options client.Options, url string, request *kaldenv1.ListSlowRequestsRequest) (*kaldenv1.ListSlowRequestsResponse, error) {
	options.URLs = []string{url}
	gateway, err := client.New(options)
	if err != nil {
		return nil, err
	}
	defer gateway.Close()
	return gateway.Admin.ListSlowRequests(ctx, request)
}

// DescribeEvent returns the node, range, detail and steps of event as one line.
func DescribeEvent(event *kaldenv1.SlowEvent) string {
	var text strings.Builder
	if event.Node != "" {
		fmt.Fprintf(&text, "%s, range %d: ", event.Node, event.RangeId)
	}
	text.WriteString(event.Detail)
	for _, step := range event.Steps {
		if fmt.Fprintf(&text, "; %s %.1f ms", step.Name, step.DurationMs); step.Node != "" {
			fmt.Fprintf(&text, " (%s)", step.Node)
		}
	}
	return text.String()
}
