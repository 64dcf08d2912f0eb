package chaos

import (
	"sync"
	"time"
)

// Event is a fault, or has the Kind "step" for an action within a fault, or "stage" for a stage of a run.
type Event struct {
	// Seconds counts from the start of the load, as the timeline does.
	Seconds     float64 `json:"seconds"`
	Kind        string  `json:"kind"`
	Description string  `json:"description"`
}

type eventLog struct {
	startTime time.Time
	onEvent   func(Event)

	mutex       sync.Mutex
	events      []Event
	faultCounts map[string]int
}

func (l *eventLog) addStage(description string) { l.addEvent("stage", description) }

func (l *eventLog) addStep(name, description string) { l.addEvent("step", name+" "+description) }

func (l *eventLog) addEvent(kind, description string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	event := Event{Seconds: float64(time.Since(l.startTime).Milliseconds()) / 1000, Kind: kind, Description: description}
	l.events = append(l.events, event)
	if kind != "stage" && kind != "step" {
		l.faultCounts[kind]++
	}
	l.onEvent(event)
}
