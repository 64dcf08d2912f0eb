package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kalden/kalden/evidence/tiles"
)

// s3CallTimeout limits one call of the store, with the library's retries.
const s3CallTimeout = 30 * time.Second

var errChanged = errors.New("the file has changed since it was read")

// S3Options selects and authenticates an S3-compatible server. Nothing is looked up elsewhere: no
// default endpoint, no configuration file and no metadata service.
type S3Options struct {
	// Endpoint is https://HOST[:PORT] or http://HOST[:PORT].
	Endpoint string
	Region   string
	// SessionToken may be empty.
	AccessKeyID, SecretAccessKey, SessionToken string
}

func openS3Store(ctx context.Context, bucket, prefix string, options S3Options) (Store, error) {
	if options.AccessKeyID == "" || options.SecretAccessKey == "" {
		return nil, errors.New("an S3 location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("s3-endpoint=%q is not https://HOST[:PORT] or http://HOST[:PORT]", options.Endpoint)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, options.SessionToken),
		Secure: endpoint.Scheme == "https", Region: options.Region,
	})
	if err != nil {
		return nil, fmt.Errorf("s3-endpoint=%q: %w", options.Endpoint, err)
	}
	return &s3Store{ctx: ctx, client: client, bucket: bucket, prefix: strings.Trim(prefix, "/")}, nil
}

// s3Store implements Store. The server must have read-after-write consistency, as S3 has.
type s3Store struct {
	ctx            context.Context
	client         *minio.Client
	bucket, prefix string
}

func (s *s3Store) String() string { return "s3://" + path.Join(s.bucket, s.prefix) }

func (*s3Store) IsRemote() bool { return true }

func (s *s3Store) withContext(ctx context.Context) *s3Store {
	return &s3Store{ctx: ctx, client: s.client, bucket: s.bucket, prefix: s.prefix}
}

// callWithKey runs call with the object key of filePath and a timeout.
func (s *s3Store) callWithKey(operation, filePath string, call func(ctx context.Context, key string) error) error {
	ctx, cancel := context.WithTimeout(s.ctx, s3CallTimeout)
	defer cancel()
	err := call(ctx, path.Join(s.prefix, filePath))
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = errChanged
	}
	return fmt.Errorf("%s %s/%s: %w", operation, s, filePath, err)
}

func (s *s3Store) ReadFile(filePath string) ([]byte, error) {
	content, _, err := s.readObject(filePath)
	return content, err
}

func (s *s3Store) readObject(filePath string) (content []byte, etag string, err error) {
	err = s.callWithKey("read", filePath, func(ctx context.Context, key string) error {
		body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		etag = info.ETag
		content, err = io.ReadAll(io.LimitReader(body, tiles.MaxFileSize+1))
		return err
	})
	return content, etag, err
}

func (s *s3Store) WriteFile(filePath string, content []byte) error {
	return s.writeObject(filePath, content, minio.PutObjectOptions{})
}

// replaceObject fails with errChanged unless filePath has expectedETag or, if that is empty, is absent.
func (s *s3Store) replaceObject(filePath string, content []byte, expectedETag string) error {
	var options minio.PutObjectOptions
	if expectedETag == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(expectedETag)
	}
	err := s.writeObject(filePath, content, options)
	if !errors.Is(err, errChanged) {
		return err
	}
	// The library repeats a write whose response is lost, and the repetition conflicts with the original.
	stored, readErr := s.ReadFile(filePath)
	if readErr == nil && !bytes.Equal(stored, content) {
		return err
	}
	return readErr
}

func (s *s3Store) CreateFile(filePath string, content []byte) error {
	err := s.replaceObject(filePath, content, "")
	if errors.Is(err, errChanged) {
		return fmt.Errorf("create %s/%s: %w", s, filePath, fs.ErrExist)
	}
	return err
}

func (s *s3Store) GetLocationID() (string, error) {
	return path.Join(s.client.EndpointURL().Host, s.bucket, s.prefix), nil
}

func (s *s3Store) writeObject(filePath string, content []byte, options minio.PutObjectOptions) error {
	options.DisableMultipart, options.SendContentMd5 = true, true
	return s.callWithKey("write", filePath, func(ctx context.Context, key string) error {
		_, err := s.client.PutObject(ctx, s.bucket, key, bytes.NewReader(content), int64(len(content)), options)
		return err
	})
}

func (s *s3Store) RemoveAll(filePath string) error {
	return s.callWithKey("remove", filePath, func(ctx context.Context, key string) error {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: key, Recursive: true}) {
			err := object.Err
			if err == nil && (object.Key == key || strings.HasPrefix(object.Key, key+"/")) {
				err = s.client.RemoveObject(ctx, s.bucket, object.Key, minio.RemoveObjectOptions{})
			}
			if err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}
