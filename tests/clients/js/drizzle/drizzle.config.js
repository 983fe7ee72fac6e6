const { SCHEMA: schema, OUT: out, DB_URL: url, DB_TOKEN: authToken } = process.env;

export default { dialect: "turso", schema, out, dbCredentials: { url, authToken } };
