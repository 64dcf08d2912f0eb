package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const backupCallTimeout = time.Second

// location holds the files of one backup.
type location struct {
	name  string
	files map[string][]byte
}

// command is the process of one backup or restore command. It is the objectstore.Store of its location and
// its connection to the gateways, and can be killed before and after each change and each call.
type command struct {
	grpc.ClientConnInterface
	*location
	run     *run
	process *simworld.Process
	task    *eventloop.Task
	// lastPath, if not empty, kills the command as soon as it has changed that file.
	lastPath     string
	hasSucceeded bool
}

// startCommand runs body in a new process, which then ends.
func (r *run) startCommand(target *location, body func(*command)) *command {
	r.backup.commandCount++
	c := &command{location: target, run: r, process: r.World.NewProcess(fmt.Sprint("command-", r.backup.commandCount))}
	c.process.Post(func() {
		eventloop.Spawn(c.process, func(task *eventloop.Task) {
			c.task = task
			body(c)
			r.World.After(0, c.Kill)
		})
	})
	return c
}

func (c *command) IsRunning() bool    { return c.process.IsAlive() }
func (c *command) HasSucceeded() bool { return c.hasSucceeded }
func (c *command) Kill()              { c.process.Kill(false) }

func (l *location) ListFiles() []string { return slices.Sorted(maps.Keys(l.files)) }

func (l *location) String() string { return l.name }

func (l *location) ReadFile(path string) ([]byte, error) {
	content, isPresent := l.files[path]
	if !isPresent {
		return nil, fmt.Errorf("path=%s: %w", path, fs.ErrNotExist)
	}
	return content, nil
}

func (l *location) WriteFile(path string, content []byte) error {
	l.files[path] = content
	return nil
}

func (l *location) RemoveAll(path string) error {
	maps.DeleteFunc(l.files, func(name string, _ []byte) bool { return name == path || strings.HasPrefix(name, path+"/") })
	return nil
}

func (c *command) IsRemote() bool                 { return false }
func (c *command) GetLocationID() (string, error) { return c.name, nil }

// CheckUnlocked finds no writer, as if its lock had expired, so that restores overlap with rounds.
func (c *command) CheckUnlocked() error { return nil }

func (c *command) waitForStore() { c.task.Sleep(c.run.World.DrawDuration(0, 3*time.Millisecond)) }

// ReadFile takes time only for the files that change. A restore reads the others from its own goroutines.
func (c *command) ReadFile(path string) ([]byte, error) {
	if !strings.Contains(path, "/") {
		c.waitForStore()
	}
	return c.location.ReadFile(path)
}

// changeFiles can fail before and after change.
func (c *command) changeFiles(path string, change func() error) error {
	if c.waitForStore(); c.run.injector.IsInjecting() && c.run.drawChance(0.01) {
		return errInjected
	}
	previous := c.files[path]
	err := change()
	if path == c.lastPath && !bytes.Equal(previous, c.files[path]) {
		c.run.World.After(0, c.Kill)
	}
	if c.waitForStore(); c.run.injector.IsInjecting() && c.run.drawChance(0.01) {
		return errInjected
	}
	return err
}

func (c *command) WriteFile(path string, content []byte) error {
	return c.changeFiles(path, func() error { return c.location.WriteFile(path, content) })
}

func (c *command) RemoveAll(path string) error {
	return c.changeFiles(path, func() error { return c.location.RemoveAll(path) })
}

func (c *command) CreateFile(path string, content []byte) error {
	return c.changeFiles(path, func() error {
		if _, isPresent := c.files[path]; isPresent {
			return fs.ErrExist
		}
		return c.location.WriteFile(path, content)
	})
}

// Invoke implements grpc.ClientConnInterface. During the faults, a request that changes the attachment can
// arrive a second time much later, and its gateway can pause in the middle of it.
func (c *command) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	r, g, message := c.run, *c.run.drawGateway(), proto.Clone(request.(proto.Message))
	prepare, _ := request.(*kaldenv1.PrepareBackupRequest)
	if _, isDetach := request.(*kaldenv1.DetachBackupRequest); r.injector.IsInjecting() && (isDetach || prepare.GetAttach()) {
		r.injector.ScheduleUndo(r.World.DrawDuration(0, 2*time.Second), func() { sendBackupCall(*r.drawGateway(), message, func(proto.Message, error) {}) })
		if r.drawChance(0.5) {
			r.World.After(r.World.DrawDuration(0, 6*r.scenario.Latency), func() { r.injector.PauseProcesses(400*time.Millisecond, g.name) })
		}
	}
	answer, err := eventloop.Await(c.task, func(done func(proto.Message, error)) {
		finishCall := func(answer proto.Message, err error) {
			pending := done
			done = func(proto.Message, error) {}
			pending(answer, err)
		}
		sendBackupCall(g, message, func(answer proto.Message, err error) { c.process.Post(func() { finishCall(answer, err) }) })
		c.process.After(backupCallTimeout+deadlineTolerance, func() { finishCall(nil, protocol.ErrDeadlineExceeded) })
	})
	if err == nil {
		proto.Merge(response.(proto.Message), answer)
	}
	return err
}

func sendBackupCall(g Gateway, request proto.Message, done responseCallback) {
	g.Process.Post(func() {
		eventloop.Spawn(g.Process, func(task *eventloop.Task) {
			done(callBackupService(task, g.Core, request, g.Process.Now()+backupCallTimeout))
		})
	})
}

func callBackupService(task *eventloop.Task, gateway *core.Core, message proto.Message, deadline time.Duration) (proto.Message, error) {
	switch request := message.(type) {
	case *kaldenv1.PrepareBackupRequest:
		return gateway.Backup.PrepareBackup(task, request, deadline)
	case *kaldenv1.ReadBackupLeavesRequest:
		return gateway.Backup.ReadBackupLeaves(task, request, deadline)
	case *kaldenv1.ScanUncommittedRequestsRequest:
		return gateway.Backup.ScanUncommittedRequests(task, request, deadline)
	case *kaldenv1.ScanUnsealedRequest:
		return gateway.Backup.ScanUnsealed(task, request, deadline)
	case *kaldenv1.ConfirmBackupRequest:
		return gateway.Backup.ConfirmBackup(task, request, deadline)
	case *kaldenv1.AttestManifestRequest:
		return gateway.Backup.AttestManifest(task, request, nil, deadline)
	case *kaldenv1.SignSnapshotCatalogRequest:
		return gateway.Backup.SignSnapshotCatalog(task, request, deadline)
	case *kaldenv1.GetHistoryRequest:
		return gateway.History.GetHistory(task, request, deadline)
	case *kaldenv1.AttachHistoryRequest:
		return gateway.History.AttachHistory(task, request, deadline)
	case *kaldenv1.ConfirmHistoryRequest:
		return gateway.History.ConfirmHistory(task, request, deadline)
	case *kaldenv1.GetBackupAttachmentRequest:
		return gateway.Backup.GetBackupAttachment(task, request, deadline)
	default:
		return gateway.Backup.DetachBackup(task, request.(*kaldenv1.DetachBackupRequest), deadline)
	}
}
