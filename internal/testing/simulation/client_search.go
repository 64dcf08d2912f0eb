package simulation

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/network/protocol"
)

// callSearch stands in for a handler of the Search service. Like that, it answers by deadline even if its task still
// waits for a read that it shares with other calls.
func callSearch[Request any, Response proto.Message](
	task *eventloop.Task, target *Gateway, newQuery func(Request) (search.Query[Response], error), request Request, deadline time.Duration,
) (proto.Message, error) {
	query, err := newQuery(request)
	if err != nil {
		return nil, err
	}
	return eventloop.Await(task, func(done func(proto.Message, error)) {
		isAnswered := false
		answer := func(response proto.Message, err error) {
			if !isAnswered {
				isAnswered = true
				done(response, err)
			}
		}
		target.Process.After(max(0, deadline-target.Process.Now()), func() { answer(nil, protocol.ErrDeadlineExceeded) })
		target.Process.Post(func() {
			eventloop.Spawn(target.Process, func(task *eventloop.Task) {
				if head, err := target.Search.WaitForHead(context.Background(), task, query.Timestamp, query.AllowsStale, deadline); err != nil {
					answer(nil, err)
				} else {
					answer(query.Execute(target.Search, task, head, deadline))
				}
			})
		})
	})
}
