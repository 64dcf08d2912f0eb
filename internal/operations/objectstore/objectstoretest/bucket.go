// Package objectstoretest has an S3 bucket in memory. It uses no socket, so it works within testing/synctest.
package objectstoretest

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/objectstore"
)

// Bucket has conditional writes, and denies removals. The zero value is an empty bucket.
type Bucket struct {
	proxy   atomic.Pointer[http.HandlerFunc]
	mutex   sync.Mutex
	objects map[string]object
}

type object struct {
	content   []byte
	writeTime time.Time
}

func (o object) getETag() string { return fmt.Sprintf(`"%x"`, sha256.Sum256(o.content)) }

// OpenStore returns a new client of the bucket.
func (b *Bucket) OpenStore(t testing.TB) objectstore.Store {
	return b.OpenStoreWithOptions(t, objectstore.S3Options{})
}

// OpenStoreWithOptions adds the endpoint and the credentials to options.
func (b *Bucket) OpenStoreWithOptions(t testing.TB, options objectstore.S3Options) objectstore.Store {
	options.Endpoint, options.AccessKeyID, options.SecretAccessKey, options.Transport = "http://s3.invalid", "id", "secret", b
	store, err := objectstore.Open(t.Context(), "s3://bucket", options)
	require.NoError(t, err)
	return store
}

// SetProxy passes all further requests to proxy, which may forward them to ServeHTTP.
func (b *Bucket) SetProxy(proxy http.HandlerFunc) { b.proxy.Store(&proxy) }

// InjectFault passes the requests of the next duration to fault instead.
func (b *Bucket) InjectFault(duration time.Duration, fault http.HandlerFunc) {
	endTime := time.Now().Add(duration)
	b.SetProxy(func(response http.ResponseWriter, request *http.Request) {
		if time.Now().Before(endTime) {
			fault(response, request)
		} else {
			b.ServeHTTP(response, request)
		}
	})
}

// NewErrorHandler returns a handler that answers with an S3 error.
func NewErrorHandler(statusCode int, code string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(statusCode)
		fmt.Fprintf(response, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
	}
}

// RoundTrip implements http.RoundTripper.
func (b *Bucket) RoundTrip(request *http.Request) (*http.Response, error) {
	response, serve := httptest.NewRecorder(), b.ServeHTTP
	if proxy := b.proxy.Load(); proxy != nil {
		serve = *proxy
	}
	if request.Body == nil {
		request.Body = http.NoBody
	}
	if serve(response, request); request.Context().Err() != nil {
		return nil, request.Context().Err()
	}
	return response.Result(), nil
}

func (b *Bucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	stored, isPresent := b.objects[request.URL.Path]
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	switch expectedETag := request.Header.Get("If-Match"); {
	case request.URL.Query().Has("prefix"):
		NewErrorHandler(http.StatusForbidden, "AccessDenied")(response, request)
	case isRead && !isPresent:
		NewErrorHandler(http.StatusNotFound, "NoSuchKey")(response, request)
	case isRead:
		response.Header().Set("Last-Modified", stored.writeTime.UTC().Format(http.TimeFormat))
		response.Header().Set("ETag", stored.getETag())
		_, _ = response.Write(stored.content)
	case isPresent && request.Header.Get("If-None-Match") != "" || expectedETag != "" && expectedETag != stored.getETag():
		NewErrorHandler(http.StatusPreconditionFailed, "PreconditionFailed")(response, request)
	default:
		response.Header().Set("ETag", b.storeObject(request).getETag())
	}
}

func (b *Bucket) storeObject(request *http.Request) object {
	var body io.Reader = request.Body
	if strings.HasPrefix(request.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		body = httputil.NewChunkedReader(body)
	}
	if b.objects == nil {
		b.objects = map[string]object{}
	}
	content, _ := io.ReadAll(body)
	b.objects[request.URL.Path] = object{content, time.Now()}
	return b.objects[request.URL.Path]
}
