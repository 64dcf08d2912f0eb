# Document-level options of kalden.swagger.json.
openapiOptions:
  file:
    - file: kalden/v1/ledger.proto
      option:
        info:
          title: Kalden API
          version: v1
        schemes: [HTTPS]
        securityDefinitions:
          security:
            BearerToken:
              type: TYPE_API_KEY
              name: Authorization
              in: IN_HEADER
              description: The word Bearer, a space and the token.
        security:
          - securityRequirement:
              BearerToken: {}
