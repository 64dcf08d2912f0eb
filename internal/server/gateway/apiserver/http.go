package apiserver

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kalden/kalden/api"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/console"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

// messageTimeout bounds reading one request and writing one response.
const messageTimeout = 30 * time.Second

// httpAPI serves the HTTP/JSON mapping and the operational endpoints. It is also the connection
// through which grpc-gateway calls the gRPC handlers in this process.
type httpAPI struct {
	*Server
	marshaler   runtime.Marshaler
	refuseEarly func(class admission.Class, cost int) bool
	// methodsByRoute maps a result of getHTTPRoute to the full method name.
	methodsByRoute map[string]string
	// handlers maps a full method name to a function that decodes the request and calls the method.
	handlers map[string]methodHandler
}

type methodHandler func(ctx context.Context, call *unaryCall, decode func(any) error) (any, error)

type httpRequestKey struct{}

func (s *Server) newHTTPHandler(services []service) (http.Handler, error) {
	h := &httpAPI{
		Server: s, marshaler: newJSONMarshaler(), refuseEarly: s.scheduler.RefuseEarly,
		methodsByRoute: map[string]string{}, handlers: map[string]methodHandler{},
	}
	calls := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, h.marshaler),
		runtime.WithMiddlewares(h.admitRequest),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithWriteContentLength(), // A chunked response takes a further write for its end.
		runtime.WithUnescapingMode(runtime.UnescapingModeAllExceptReserved),
		runtime.WithForwardResponseOption(writeResponseHeader),
		runtime.WithForwardResponseRewriter(selectResponseBody),
		runtime.WithErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, writer http.ResponseWriter, request *http.Request, err error) {
			h.writeError(writer, request, err)
		}),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, writer http.ResponseWriter, request *http.Request, httpStatus int) {
			h.writeMessage(writer, httpStatus, status.Newf(codes.Unimplemented, "the API has no call %s %q", request.Method, request.URL.Path).Proto())
		}),
	)
	for _, registered := range services {
		for _, method := range registered.descriptor.Methods {
			route, err := getHTTPRoute(registered.descriptor.ServiceName, method.MethodName)
			if err != nil {
				return nil, err
			}
			fullName := "/" + registered.descriptor.ServiceName + "/" + method.MethodName
			h.methodsByRoute[route] = fullName
			h.handlers[fullName] = func(ctx context.Context, call *unaryCall, decode func(any) error) (any, error) {
				return method.Handler(registered.implementation, ctx, decode, call.interceptCall)
			}
		}
		if err := registered.registerHTTP(calls, h); err != nil {
			return nil, fmt.Errorf("register the HTTP mapping of %s: %w", registered.descriptor.ServiceName, err)
		}
	}

	mux := http.NewServeMux()
	// A browser that holds a client certificate for the console also presents it for other sites' forms.
	protection := http.NewCrossOriginProtection()
	protection.SetDenyHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := status.Error(codes.PermissionDenied, "a page of another origin cannot call the API")
		h.reportDenial(request.Context(), request.URL.Path, err)
		h.writeError(writer, request, err)
	}))
	mux.Handle("/v1/", protection.Handler(h.requireCredential(authentication.AnyRole, h.routeTransfers(calls))))
	mux.Handle("GET "+console.Path, console.NewHandler())
	mux.Handle("GET /{$}", http.RedirectHandler(console.Path, http.StatusFound))
	mux.HandleFunc("GET /openapi.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(api.OpenAPIDocument)
	})
	mux.HandleFunc("GET /healthz", newProbe(func(ctx context.Context) error { return s.probeLoop(ctx, func() error { return nil }) }))
	mux.HandleFunc("GET /readyz", newProbe(s.probeReadiness))
	mux.Handle("GET /metrics", h.requireCredential(authentication.AnyRole, h.reserveReport(promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{}))))
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace} {
		mux.Handle("/debug/pprof/"+name, h.requireCredential(config.RoleAdmin, handler))
	}
	return escapeRequestKey(mux, h.requireCredential(authentication.AnyRole, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		h.writeError(writer, request, status.Errorf(codes.InvalidArgument, "path=%.200q has an escaped slash, which no ID may contain", request.URL.RawPath))
	}))), nil
}

// escapeRequestKey makes the rest of a path under /v1/requests/ one segment, whether or not the client has escaped its
// slashes. http.ServeMux would otherwise redirect "a//b" to the key "a/b". Other paths are routed in their decoded form.
// An escaped slash in one of those would select another object, and goes to refuseSlash.
func escapeRequestKey(next, refuseSlash http.Handler) http.Handler {
	const prefix = "/v1/requests/"
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch requestKey, hasKey := strings.CutPrefix(request.URL.Path, prefix); {
		case hasKey:
			request.URL.RawPath = prefix + url.PathEscape(requestKey)
		case strings.Contains(strings.ToUpper(request.URL.RawPath), "%2F"):
			refuseSlash.ServeHTTP(writer, request)
			return
		default:
			request.URL.RawPath = ""
		}
		next.ServeHTTP(writer, request)
	})
}

// newProbe returns a handler that succeeds if probe does.
func newProbe(probe func(context.Context) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := probe(request.Context()); err != nil {
			http.Error(writer, status.Convert(err).Message(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(writer, "ok\n")
	}
}

// requireCredential passes on the requests whose credential has role.
func (h *httpAPI) requireCredential(role config.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, err := h.authenticateCaller(request.Context(), request.URL.Path, request.Header.Values("Authorization"))
		if err != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
		} else {
			err = authentication.CheckRole(authentication.GetCaller(ctx).Credential, role, request.URL.Path)
			if err == nil && role != authentication.AnyRole {
				err = authorizeScope(authentication.GetCaller(ctx).Credential, role, nil)
			}
			h.reportDenial(ctx, request.URL.Path, err)
		}
		if err != nil {
			h.writeError(writer, request, err)
			return
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, httpRequestKey{}, request)))
	})
}

// Invoke implements grpc.ClientConnInterface.
func (h *httpAPI) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	if err := checkQuery(ctx, request.(proto.Message)); err != nil {
		return err
	}
	result, err := h.handlers[method](ctx, getUnaryCall(ctx), func(decoded any) error {
		moveFields(decoded.(proto.Message), request.(proto.Message))
		return nil
	})
	if err == nil {
		moveFields(response.(proto.Message), result.(proto.Message))
	}
	return err
}

// NewStream implements grpc.ClientConnInterface. No streaming call has an HTTP mapping.
func (*httpAPI) NewStream(_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "%s is available only over gRPC", method)
}

// moveFields makes target a shallow copy of source.
func moveFields(target, source proto.Message) {
	fields := target.ProtoReflect()
	source.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		fields.Set(field, value)
		return true
	})
	fields.SetUnknown(source.ProtoReflect().GetUnknown())
}

// emptyableParameters may be empty in a query: a position starts empty, and a call needs exactly one of its alternative selectors.
var emptyableParameters = []protoreflect.Name{"page_token", "cursor", "owner_id", "account_id", "table"}

// checkQuery refuses the query parameters that grpc-gateway ignores: unknown ones, those that the
// path sets, and all those of a call with a body. It also refuses an empty value, which would remove a bound or a filter.
func checkQuery(ctx context.Context, message proto.Message) error {
	request := ctx.Value(httpRequestKey{}).(*http.Request)
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "invalid query: %v", err)
	}
	pattern, _ := runtime.HTTPPathPattern(ctx)
	fields := message.ProtoReflect().Descriptor().Fields()
	for name := range query {
		field := findQueryField(fields, name)
		if field == nil || request.Method != http.MethodGet || strings.Contains(pattern, "{"+field.TextName()+"}") {
			return status.Errorf(codes.InvalidArgument, "unknown query parameter %q", name)
		}
		if err := checkIntegerText(field, query.Get(name)); err != nil {
			return err
		}
		if query.Get(name) == "" && !slices.Contains(emptyableParameters, field.Name()) {
			return status.Errorf(codes.InvalidArgument, `%s="" is empty: give a value, or omit the parameter for its default`, field.TextName())
		}
	}
	return checkPathIntegers(request.URL.Path, pattern, fields)
}

// findQueryField returns the field that a query parameter such as selector.range_id names, or nil.
func findQueryField(fields protoreflect.FieldDescriptors, path string) protoreflect.FieldDescriptor {
	name, nestedPath, isNested := strings.Cut(path, ".")
	field := findField(fields, name)
	if field == nil || !isNested {
		return field
	}
	if field.Message() == nil {
		return nil
	}
	return findQueryField(field.Message().Fields(), nestedPath)
}
