package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
)

const (
	// The timeout of a request triples each time it expires, so a stall costs little, and a slow link still carries a large file.
	minRequestTimeout = 10 * time.Second
	maxRequestTimeout = time.Minute
	minRetryDelay     = 50 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
	// defaultRetryTimeout is how long a call is repeated after transient errors.
	defaultRetryTimeout = 10 * time.Minute
	// rejectionRetryTimeout is how long a rejection of an operation that has succeeded before counts as
	// transient. A server that restarts may not yet know its users and buckets.
	rejectionRetryTimeout = 15 * time.Second
	retryLogInterval      = 10 * time.Second
)

// archivedObjectCode answers the read of an object in an archive storage class.
const archivedObjectCode = "InvalidObjectState"

// ErrRejected reports a request that the server will not serve with these options, as with an expired token or a missing bucket.
var ErrRejected = errors.New("rejected")

var errChanged = errors.New("the file has changed since it was read")

var (
	// transientCodes are the S3 error codes that ask for a repetition, although their status does not.
	transientCodes = []string{
		"BadDigest", "IncompleteBody", "KMS.ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "RequestTimeout",
		"RequestTimeTooSkewed", "SlowDown", "TemporaryRedirect", "Throttling", "ThrottlingException", "XAmzContentSHA256Mismatch",
	}
	// finalCodes are the rejections that no restart of the server explains.
	finalCodes = []string{"ExpiredToken", archivedObjectCode}
)

// operation is a kind of request, with the permissions that it needs.
type operation struct{ name, requiredActions string }

var (
	// Without s3:ListBucket, S3 denies the read of an absent file.
	operationRead   = operation{"read", "s3:GetObject, and s3:ListBucket on the bucket"}
	operationWrite  = operation{"write", "s3:PutObject and s3:GetObject"}
	operationRemove = operation{"remove", "s3:DeleteObject"}
)

// isRejection is false for every error that is not known to be permanent.
func isRejection(err error) bool {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted || errors.Is(err, http.ErrSchemeMismatch) {
		return true
	}
	switch response := minio.ToErrorResponse(err); response.StatusCode {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return false
	case http.StatusNotImplemented:
		return true
	default:
		return response.StatusCode >= http.StatusMultipleChoices && response.StatusCode < http.StatusInternalServerError && !slices.Contains(transientCodes, response.Code)
	}
}

// convertError maps an error of the library to those of Store.
func (o operation) convertError(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case response.StatusCode == http.StatusPreconditionFailed:
		return errChanged
	case response.Code == minio.AccessDenied:
		return fmt.Errorf("%w: %w: %w (the credentials need %s)", ErrRejected, fs.ErrPermission, err, o.requiredActions)
	case isRejection(err):
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return err
}

// requestFunc sends one request for the object key.
type requestFunc func(ctx context.Context, key string) error

func (s *s3Store) sendOnce(kind operation, filePath string, timeout time.Duration, send requestFunc) error {
	if kind != operationRead {
		if err := s.checkWrite(); err != nil {
			return err
		}
	}
	ctx := s.ctx
	if s.finishesRequests {
		ctx = context.WithoutCancel(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return kind.convertError(send(ctx, path.Join(s.prefix, filePath)))
}

// sendWithRetries repeats a request until the server answers it, rejects it for good, or s.retryTimeout has passed.
func (s *s3Store) sendWithRetries(kind operation, filePath string, send requestFunc) error {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = minRetryDelay, maxRetryDelay
	timeout, rejectionStartTime := minRequestTimeout, time.Now()
	var err error
	_, _ = backoff.Retry(s.ctx, func() (struct{}, error) {
		switch err = s.sendOnce(kind, filePath, timeout, send); {
		case err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, errChanged):
			s.acceptedOperations.Store(kind, true)
			return struct{}{}, nil
		case errors.Is(err, ErrLocked), errors.Is(err, ErrRejected) && (!s.repeatsRejections(kind) || IsRejectionFinal(err, rejectionStartTime)):
			return struct{}{}, nil
		case errors.Is(err, ErrRejected):
			return struct{}{}, err
		case errors.Is(err, context.DeadlineExceeded):
			// The idle connections may lead to the same dead server.
			s.closeIdleConnections()
			timeout = min(3*timeout, maxRequestTimeout)
		}
		rejectionStartTime = time.Now()
		return struct{}{}, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(s.retryTimeout), backoff.WithNotify(func(err error, _ time.Duration) {
		s.logFailure("an S3 request has failed, and is repeated", kind, filePath, err)
	}))
	if err != nil {
		return fmt.Errorf("%s %s/%s: %w", kind.name, s, filePath, err)
	}
	return nil
}

func (s *s3Store) repeatsRejections(kind operation) bool {
	_, wasAccepted := s.acceptedOperations.Load(kind)
	return wasAccepted && !s.returnsRejections
}

// IsRejectionFinal reports whether no restart of the server explains err, the last of the rejections since startTime.
func IsRejectionFinal(err error, startTime time.Time) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return slices.Contains(finalCodes, response.Code) || time.Since(startTime) > rejectionRetryTimeout
}

func (s *s3Store) logFailure(message string, kind operation, filePath string, err error) {
	s.logLimiter.Do(func() { s.logger.Warn(message, "operation", kind.name, "path", filePath, "error", err) })
}
