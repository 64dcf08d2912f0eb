package eventloop

import (
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"time"
)

// Task is a coroutine that runs on a loop. It lets logic outside the transfer path be written
// sequentially while staying deterministic: a task runs only while the loop is executing it.
type Task struct {
	loop   Loop
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

// TaskSet tracks the unfinished tasks of one loop. The zero value is empty.
type TaskSet struct{ tasks map[*Task]struct{} }

// taskStopped is the panic value that unwinds a suspended task whose loop has stopped.
type taskStopped struct{}

// Stop unwinds every suspended task. A Loop implementation calls it once, when it stops.
func (s *TaskSet) Stop() {
	for task := range s.tasks {
		task.stop()
	}
}

// Spawn runs body as a task until it first suspends or returns.
func Spawn(loop Loop, body func(task *Task)) {
	set := loop.GetTasks()
	if set.tasks == nil {
		set.tasks = make(map[*Task]struct{})
	}
	task := &Task{loop: loop}
	set.tasks[task] = struct{}{}
	task.resume, task.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			delete(set.tasks, task)
			switch value := recover().(type) {
			case nil, taskStopped:
			case runtime.Error:
				// iter.Pull repeats the panic on the loop's stack, which does not name the faulty line.
				panic(fmt.Errorf("%w\n\n%s", value, debug.Stack()))
			default:
				panic(value)
			}
		}()
		task.yield = yield
		body(task)
	})
	task.resume()
}

// Wait calls start and suspends the task until start's argument has been called. It must be called
// exactly once, on the loop, and may be called before start returns.
func (t *Task) Wait(start func(done func())) {
	isDone, isSuspended := false, false
	start(func() {
		isDone = true
		if isSuspended {
			t.resume()
		}
	})
	if isDone {
		return
	}
	isSuspended = true
	if !t.yield(struct{}{}) {
		panic(taskStopped{})
	}
}

// Await adapts a function that takes a completion callback to a blocking call within task.
func Await[T any](task *Task, start func(done func(T, error))) (value T, err error) {
	task.Wait(func(done func()) {
		start(func(callbackValue T, callbackErr error) {
			value, err = callbackValue, callbackErr
			done()
		})
	})
	return value, err
}

// Sleep suspends the task for duration.
func (t *Task) Sleep(duration time.Duration) {
	t.Wait(func(done func()) { t.loop.After(duration, done) })
}

// RunBlocking suspends the task while work runs outside the loop.
func (t *Task) RunBlocking(work func()) {
	t.Wait(func(done func()) { t.loop.Go(work, done) })
}
